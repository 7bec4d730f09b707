# `TestRefusedRewritesChangeNothing` failed once

**Found by** a run of all tests on a busy machine. 150 more runs passed.

**How it showed.** A warm rewrite against a log that lacked the directory's last entry was not refused.

**Cause.** Such a rewrite is refused only if that entry is committed, and the test took for granted that it was. etcd proposes entries of its own, and a hard stop can leave one
uncommitted. The failed run's directory was not kept, so that is inferred: with such an entry appended, the old test fails in the same words every time.

**Fix.** The test now always has an uncommitted tail, and its log lacks the last committed entry.
