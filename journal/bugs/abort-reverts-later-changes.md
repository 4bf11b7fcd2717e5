# `abort` reverted the user's later changes

- **Found by:** a model that read the abort's code.
- **Symptom:** A replica identity or a higher `MAXVALUE` that the user had set during the split was gone.
- **Cause:** The abort restored the values from the installation.
- **Fix:** It restores an identity only if tablesplit has changed it, and never lowers a maximum.
- **Test:** `TestAbortKeepsTheUsersLaterChanges`.
- **Open:** It still restores the identity in a split that an earlier release started, or if the user changed it after
  tablesplit did.
