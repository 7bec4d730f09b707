# Threads piled up in every part

**Found by** a model that was tracing CI's rare failures. On a machine with a jammed disk, `fork` failed with "Resource temporarily unavailable". The machine has 32,768 process IDs.

**How it showed.** Members and operators that were seven minutes old had 100 to 200 threads each. Go ends a process that has 10,000, and a host with many members runs out of IDs long before that.

**Cause.** `Sharpen` held a goroutine on every thread, to set its timer slack. Go starts a new thread for each that is in a system call just then, and ends none. Such a round ran whenever a process went from one core to two or back, which a slow disk causes. It also counted the threads before the last were free, so the threads of one round could cause the next.

**Fix.** A change of cores holds only as many threads as there are cores, and four more. Go takes the thread that was used last, so those are the ones that work. All threads are held only after the process itself has needed more, and they are counted once all are free.

**Test.** `TestThreadsDoNotPileUpWhileCoresComeAndGo`. Without the fix, its 60 changes of cores ended in "fatal error: thread exhaustion". It now stops at 60 new threads.

**Cost.** A seldom used thread can keep the slack of an earlier number of cores, which is at most 1 ms.
