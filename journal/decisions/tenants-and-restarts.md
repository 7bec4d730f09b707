# What a tenant sees of restarts that it never asked for

Requorum restarts members and moves leaders by itself. Three things that stock etcd keeps in memory then hurt more than they do there.

**Login tokens.** etcd's are lost at a restart, and Patroni stops its primary on "invalid auth token".

| option | verdict |
| --- | --- |
| etcd's JWT | Needs a key to distribute. Ends at a fixed time and at any change to users or roles, so a busy client still meets the error |
| Copy the table from a peer at boot | Lost when all members restart |
| Signed, and never ending | Weaker than stock |
| **Signed with the hash of the user's password, and ending after 5 idle minutes** | Chosen. No new secret. Members tell each other which tokens are in use |

The price: a member that has just started can't know which were in use, so for 5 minutes it takes any that is rightly signed. Whoever can read a backup can sign one, and still needs the tenant's certificate.
A stream is checked when it opens, so a changed password does not end it.

**Leases.** A leader revoked one only after a ReadIndex, which waits for the database. With 1.5 s of backlog that never came in time, and each failure started every lease afresh. It now goes by what it hears from
the voters. A 5 s lease then went after 14 s, on a loaded host where a transaction took 2.5 s. A renewal waits for the same backlog under rule 8, so one that has waited 0.5 s takes effect early and is answered later.
That has no test of its own. etcd's checkpoints are on, every minute, so that a long lease is not reset by each new leader.

**Calls in flight.** A roll cut off 3 to 13 writes. A member now hands over, tells the gateway, and drains: 0 of 3,328 were cut off in a roll of three. A removal is announced to its member first, since etcd stops
as soon as it applies one. That adds about 0.5 s to the removal of a live voter.
