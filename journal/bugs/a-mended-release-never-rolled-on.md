# A mended release never rolled on

**Found by** a model tester of Kubernetes. It was never released.

**How it showed.** On three machines, a release's members crashed, and a sound release followed. Every cluster was `Healthy`, but the first pod never became ready, and no event said why.

**Cause.** The bad release had got a member marked for replacement, and its successor had no place. The next pod's trial waited for that mark to go.

**Fix.** A trial leaves out the members that were marked when its machine first answered. Their clusters must still be whole. A member that is marked as unwell during the trial stops the roll at once, with the event.

**Cost.** A mark has no date. One that was made while the controller was away is taken for an earlier release's.

**Test.** `kubernetes` `TestOnlyTheReleaseOnWhichAMemberFellSickIsStopped`.
