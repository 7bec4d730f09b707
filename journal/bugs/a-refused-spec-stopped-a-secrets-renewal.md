# A refused spec stopped its Secret's renewal

**Found by** a model tester of Kubernetes and the API.

**How it showed.** With a quota that was too large, a certificate with a day left was not renewed.

**Cause.** The controller returned at the refusal, before it tended the Secret.

**Fix.** A cluster that has been exposed once is exposed whatever becomes of its spec.

**Test.** `kubernetes` `TestASecretIsKeptUpWhileTheSpecIsRefused`.
