# A revoked founder went on as a viewer

**Found by** a model tester, as a lead.

**How it showed.** `init` gives its caller two certificates, an admin's and a viewer's. After `revoke admin/NAME`, that directory could still see the fleet's clusters, events and metrics, and a viewer's certificate renews itself for good.

**Cause.** `revoke` took only the role that was typed, though the manual says that it shuts the person out.

**Fix.** An admin's revocation covers the viewer of that name. One that an earlier release revoked takes a second `revoke`.

**Test.** `cli` `TestARevokedFounderCannotGoOnAsAViewer` failed without it.
