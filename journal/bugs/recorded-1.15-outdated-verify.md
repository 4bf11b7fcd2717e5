# An outdated verify survived a restore of the controller and the splitters

- **Found by:** a model that read the journal and the docs.
- **Symptom:** After both roles were restored from backups, a verify from before a rebuild allowed a cutover.
- **Cause:** Only splitters kept the `verify-revision` file.
- **Fix:** Every node keeps it. Not changed: a replica that Raft restores during the first verification is not read
  back. It is a checksummed copy of a verified one, like any replica that is restored after the verification.
- **Test:** `TestVerifyThatOnlyStoresKnowToBeVoidAllowsNoCutover`.
- **Cost:** One synced file on each node for each change of the verify.
