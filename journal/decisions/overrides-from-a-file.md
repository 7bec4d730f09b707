# Forty overrides without a wildcard

A zone loss can block forty clusters at once. Forty commands at night invite a shell loop that reads no plan, and
`--all` would be that loop with our name on it.

| Way | Why not, or why |
| --- | --- |
| `override --all`, or a pattern | It approves losses that nobody saw, including those of clusters that became blocked a second ago |
| A file of plans, from which the reviewer deletes | Redirecting the output and feeding it back approves everything. Doing nothing must be the safe thing |
| A file of plans, each with `approve: false` | Chosen. The loss is in a comment above the line that must be edited |

A mistake in the file refuses all of it before anything is sent. After that each plan is judged by itself, on a
fresh look. All or nothing was the other choice, but volumes come back while a person reads, and one cluster's good
news would then hold up thirty-nine others.

A refused override does not print the new plan's ID, only the command that shows it with its loss. An ID in the
error would be pasted.

The first version required a fresh block for every request. That would have left an override stuck if it turned out to need
`--confirm-stopped` and the cluster no longer showed as blocked. Now a request that names the pending plan only adds
that word, and it is recorded as a second override under the name of whoever gave it.

The name on an override is only worth having if an admin can't choose it. So no call issues a person's certificate
in a new name: `requorum credentials` needs the authority's key.
