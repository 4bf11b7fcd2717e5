# The documented OpenSearch permissions are untested

- **Found by:** an earlier [check](../postgresql-check.md).
- **Verdict:** Open. conda-forge's OpenSearch 3.5.0 has no plugins, and neither conda-forge nor Debian has a package of
  the security plugin. No registry that has it was available.
- **Consequence:** If the list lacks a permission, OpenSearch answers 403, which stops the stream and shows in `status`.
