# pg_hba.conf cannot tell the proxy's clients apart

- **Found by:** a model that read the manual's caveats.
- **Symptom:** A rule for a client's host has no effect behind the proxy. A server that trusts the proxy's host admits the
  proxy's loopback clients as any role.
- **Cause:** The server sees the proxy's address.
- **Fix:** None. Evaluating `pg_hba_file_rules` for the client's address was considered. It needs a superuser's grant, and a
  server behind a pooler usually lists only the pooler's host and rejects the rest, so it would lock out clients that work
  today. A loopback client could also connect to that server itself, from the same trusted host.
- **Test:** `login_test.go` covers trust on loopback and beyond it.
