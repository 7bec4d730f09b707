# Logins of clients that move

**Problem.** A token is good at every member, but etcd's Go client logs in anyway, for each stream that it opens. A member remembered only the passwords that it had checked itself.
So when 600 different users moved to a survivor on four cores, they took about 25 s to get through, and 341 of them gave up their leases of 15 s.
The earlier fix was tested with 600 clients of one user, which needs one hash.

By reading, each login also waited up to 0.3 s to tell the dead members of its token, and opened connections of its own to do so.

| option | why not, or why |
| --- | --- |
| Spare the client its login | Only a gateway that ends TLS could, and it would hold every tenant's keys |
| A cheaper hash | It weakens every stored password and backup |
| Log each match | A fast digest of the password would reach the disks and the backup store |
| Ask the other members at a login | The one that knows has just died |
| **Tell them at each login, and ask them once after a start** | The digest was in one member's memory, and is now in each one's. It is bound to the stored hash, so an old one matches nothing |

A login now waits for nobody. One goroutine tells the others, in batches, and until then they ask about a token that is new to them.

**Result,** of both changes together, in one run each on a quiet host: no lease was given up, and the clients were through in about 3 s.
A member that is cut off during a login, or a cluster whose members all restart, still hashes that password once.
