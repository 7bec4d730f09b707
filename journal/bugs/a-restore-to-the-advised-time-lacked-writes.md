# A restore to the advised time lacked writes

- **Found by** a developer who checked the untimed intervals on a local fleet. After the leader's agent was paused for 3 s, a restore to the later of the two times that the refusal named lacked 7 older writes.
- **Cause.** The states that had waited in the connection were each given a time, moments apart. The first one's time was taken to show that the later entries had not been committed yet.
- **Fix.** Marks with no current state between them count as one, and the refusal names the last one's time.
- **Cost.** While a leader lags, only the ends of its segments can be restored by time.
- **Test.** `TestStatesThatWaitedInTheConnectionTimeNoWrite`.
