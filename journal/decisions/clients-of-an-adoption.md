# What a client that has moved can rely on

Until an adoption's cutover, the new members pass calls to the old cluster. Three things showed through that relay.

**A watch "from now" began in the past.** A stock member begins it wherever that member has come to, and the relay spreads calls over all of them. So a client could put a key, watch it, and be told of its own put.

| option | verdict |
| --- | --- |
| Read from the same member first | It needs a connection for each member, and a way to fail over between them |
| Read the revision, and ask for a watch from the next | A member that is ahead sends such a watch its first events up to 100 ms late, and a compaction can cancel it |
| **Read the revision, and leave out what is not after it** | It costs one read, and needs nothing of the old member |

**A client that logs in by certificate was refused.** etcd lets no caller speak for another.

| option | verdict |
| --- | --- |
| Check its rights in the copy, and call as root | It needs no keys. But a write could then be applied after the revocation of its right, and every kind of call needs its check written again |
| Add a twin of each user to the old cluster | An abort must leave the old cluster as it was |
| **Call with a certificate of the old cluster's in that user's name** | The old cluster judges each call itself. It needs that certificate, or the authority's key, which most adoptions already have for the peer ports. The members never get that key |

**A gateway's restart held up every cluster for 2 s.** The hosts drill found this in its first run with an adoption: 5 requests timed out, all in other clusters. A gateway that stops closes its ports, asks the members to send its clients away, and waits for them. Relayed streams did not hear that request.
