# What an older part does with something newer

**Problem.** Every stored format had a number, but nothing opened an old sample, and three things would have broken at the first new field.
The manifest's checksum was of the struct as re-encoded, so with one plain field added an old manifest read as `damaged`, which kills its
member. An operator decoded a record, dropped what it didn't know, and wrote it back. Reports were positional, and carry floors, which never fall.

**The manifest.** Its checksum had always been of the very bytes that lie between `version` and `checksum`. So it is now taken from those, less
white space, and no old file needs converting. The format still went to 2: 2d3517c calls that `unchecked`, where it would call a new field `damaged`.

**An unknown field in the ledger.**

| option | why not, or why |
| --- | --- |
| Carry it along, as protobuf does | Nothing is dropped, but the operator then acts on half a record. A field can be a promise, such as a mirror that must testify |
| Raise the format for each new field | It rests on someone remembering, and shuts out old operators even where the field is unused |
| Refuse that record alone | Clusters are shared by hash, so its owner would leave it unattended. Sharing by ability is a second mechanism |
| **Refuse, and give up the whole share** | Chosen. It is the path that an operator with no ledger already takes. Its price is that the first upgraded operator may work alone |

Values of an earlier format are read leniently, which is how fields can be removed. Requests follow the same rule as records, and replies don't: an order
obeyed in part can do harm, and news that is passed over can't.

**Reports.** They have numbered fields in protobuf's encoding, through `protowire`. Generated messages would need a copy of each hint to and from the
plain struct, which is compared with `==` everywhere; that was not measured. A frame of 17 busy members, written and read (`BenchmarkFrame`, three runs, on a 32-core VM at a load of 70):

| | bytes | µs |
| --- | --- | --- |
| Positional | 167 | 3.1 to 3.5 |
| Numbered | 218 | 6.2 to 6.7 |

At 2,000 such frames a second that is under 1% of a core more, for both ends together.

**The sample** is a whole stopped fleet, 43 KB packed, and not one file of each kind. A file that parses can still be refused by the checks before a start,
or by `audit`. It has no keys: a sample's authority would be a private key in the repository, and its certificates would run out.

**Not done.** 2d3517c can't run beside later releases. Its members know no UID in a peer's certificate, and its reports have no numbers, and both would need code kept only for it.
