# One message of a JSON or WebSocket stream had no limit

**Found by** reading, by the model that bounded single calls. A model tester then sent 300 MB as one message: the member grew by 816 MB over HTTP, and by 320 MB over a WebSocket.

**Cause.** The gateway's decoder holds a message whole, and so does the WebSocket library, before gRPC's limit sees it. Neither offers a limit.

**Fix.** `member/web_streams.go` counts the bytes of each message at both places, and ends the stream at the limit of a single call's body. The same 300 MB now cost under 100 MB.

**Cost.** A WebSocket's pings count too, so one that sends some 30 MB of them and no message is closed.

**Test.** `TestOneMessageOfAStreamIsBoundedAndTheStreamIsNot`.
