# An application's role could change the metadata, and run SQL as tablesplit

- **Found by:** a model that tested PostgreSQL's handoffs.
- **Symptom:** With `ALTER DEFAULT PRIVILEGES`, the role read held rows and added a `GRANT` to `store.undo`, which
  `abort` ran.
- **Cause:** Nothing was revoked on the tables, and stored SQL was trusted.
- **Fix:** `privileges.sql` revokes every unintended grant at the installation and at an upgrade. Because
  `pg_write_all_data` needs no grant, stored undo statements and foreign keys run only if they have tablesplit's forms.
- **Test:** `TestMetadataIgnoresDefaultPrivileges`, `TestAbortRunsNoSQLThatAnotherRoleHasStored`.
- **Cost:** A backup role that read the schema through default privileges needs `pg_read_all_data`.
