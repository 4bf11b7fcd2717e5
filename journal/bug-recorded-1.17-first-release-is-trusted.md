# The first release's schema and manifests cannot be verified

- **Found by:** the design; see [cluster versions](cluster-version.md).
- **Verdict:** Open. No fix is possible in a later release.
- **Reason:** That release sends no hash of its layout, and recorded neither the length nor the checksum of a manifest.
  Refusing its nodes or its files would forbid the upgrade. Both gaps end with the upgrade.
