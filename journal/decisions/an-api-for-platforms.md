# An API for platforms

## The problem

A newcomer who scripted provisioning had only the command line, and the account had to be an admin. It then fetched a
`root` certificate for another tenant. Nothing listed who had changed what: the log said `created=0 changed=1`.

## Options

| | for | against |
| --- | --- | --- |
| Document the calls that the commands make | No new code | They carry a cluster's whole record, which changes in every release, and times in nanoseconds |
| gRPC with a generated JSON gateway | Clients in every language | A code generator and a second port, for seven operations |
| **Seven routes over the same handlers** | One check of a spec, one of a role, one way to the ledger | The OpenAPI file is written by hand |

The third won. JSON is YAML, so the body of a `PUT` goes through the fleet file's own reader, and has the same limits and
errors. Each route admits the callers of the call that it stands for. A test compares the OpenAPI file with the routes and
with the fields of the client's types.

## What was nearly missed

- The command `delete` takes the last backup, and the call behind it does not. The first `DELETE` route used only the call, and would
  have given up the last seconds of a tenant's writes. The route now takes the backup.
- A client that retries at another operator can leave a copy of its request in one that is paused. The commands draw a ticket
  against that, so the API has tickets too.

## Where events live

| | against |
| --- | --- |
| Only in the operators' logs | Three files on three hosts, and one of them may be in the zone that died |
| One key for each event | Needs a sweeper, and applying a file of 4,000 clusters pushes every other event out |
| **A short list beside each record** | Whoever makes 20 changes to a cluster pushes its earlier ones out of the list, though not out of the logs |

The list is written in the transaction of the change, under the comparison that already guards the order's ticket. So a repeated
order is listed once, and one that changed nothing is not listed. It is no part of the record, so a recovery writes no more than before.
