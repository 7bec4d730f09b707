# access-1: a client that named no user was root

**Found by** a model that tried the product as a new user. A model tester of auth reproduced it.

**How it showed.** With etcd's auth on, a limited user could leave out `--user` and read everything.

**Cause.** etcd logs a client in by its certificate's common name. Every client needs the tenant's certificate, and its name was `root`.

**Fix.** That certificate has no common name, and those from before log nobody in. `env --user NAME` issues one for a user. See
[who a client is](../../docs/tasks/connect-clients.md).

**Cost.** Clients that relied on it need a password or a new certificate.

**Test.** `TestACertificateLogsInOnlyAsTheUserThatItWasIssuedFor`.
