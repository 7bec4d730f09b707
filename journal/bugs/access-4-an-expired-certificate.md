# An expired certificate worked on a connection that stayed open

**Found by** a model tester of the control plane.

**How it showed.** A tenant and an admin each kept one connection open past their certificate's end. The tenant went on writing, and the admin
asked for a new certificate and got one for 90 days. A revoked person's or machine's open connections to agents and members lasted in the same way.

**Cause.** TLS judges a certificate once, in the handshake. Only the client port looked again, only for revocations, and only when a lease arrived.

**Fix.** Every port of an operator, agent or member has its open connections swept once a second by `pki.Credentials.Expel`, which closes those whose
certificate has run out or is revoked. It reads the wall clock, so a step or a pause can't hide an expiry.

Refusing each request was the first idea. It misses watches, lines and mirrors' links, which are one long request. And an HTTP/2 client that has renewed
would keep its old connection, and be refused for ever.

**Cost.** A connection between two parts that has lasted for a month or more is closed once, when the certificate that opened it ends, and is dialled again.

**Test.** `rpc` `TestAnOpenConnectionEndsWithItsCertificate`.
