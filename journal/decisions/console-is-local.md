# The console runs where the person is

The console could be served by the operators, or by a command on the person's own machine.

| | In each operator | `requorum console` |
| --- | --- | --- |
| Listeners without mutual TLS | One on each process that holds the authority's key | One on loopback, while someone is looking |
| Certificate | Browsers don't trust the fleet's authority | None needed |
| When a zone dies | One bookmark in three hangs | It moves to a live operator, as every command does |
| Read-only because | Its handlers are careful | It holds a viewer's certificate, which the operators check |
| Token | Shared, stored and rotated | New each run |

The command won. The cost is that there is no address to share, and each viewer needs the binary and credentials.

The token travels in a header and not in a cookie, since browsers send a cookie to every port of 127.0.0.1. The link
carries it in the fragment, which no server logs, and the page removes it from the history.

The map is 4,000 links in a grid and not a canvas. Links give tooltips, the keyboard and something for a test to
click, and each refresh touches only the cells that changed. It has not been tried above 4,000.

Progress over time is kept by the operators, in memory, so that someone who opens the page ten minutes late sees
the beginning. Writing it to the ledger would have put a heartbeat there.

"The volumes that would unblock the most" has a dull literal answer, since a volume serves one cluster. The status
ranks the machines, racks and zones that the missing volumes were in, and counts a cluster only if that place alone
would give it a majority.
