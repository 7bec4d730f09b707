# A refused renewal stopped Patroni's primary, even in its failsafe mode

**Found by** a model tester of the clients, who also found [the planned stop's part](a-planned-stop-failed-a-renewal.md) by itself.

**How it showed.** A cluster became `Disputed`. The primary whose renewal came in the first 2 s was shut down, and stayed down, though `failsafe_mode` was on.

**Cause.** Patroni reads `grpc_code` in the error of a JSON stream, and a renewal is a stream. etcd up to 3.5 had that field; the JSON gateway of later ones has `code`.
Without it the error is `Unknown`, which Patroni neither tries again nor counts as an outage. Every refusal by the gate had that form.

**Fix.** A stream's error has `grpc_code` and `http_code` too. It leaves out `details`, which no error of etcd or the gate has.

**A wrong guess.** The first fix stopped only the planned stop from sending such an error, on the ground that stock etcd has the same form. But stock etcd has no gate.

**Test.** `TestARenewalThatIsRefusedOverJSONHasTheCodeThatPatroniReads`. The tester's script, with 10 primaries that loop every second, stopped none in two rolls and a dispute.
