# An export waited without limit for a silent PostgreSQL server

- **Found by:** a model that tested the clients and connectors.
- **Symptom:** After SIGSTOP of the server, the export had not ended after 130 s.
- **Cause:** The gateway still answered pings, and its `COPY` had no deadline.
- **Fix:** After 2 s without a page, the gateway asks the server on a new connection whether the session exists. No
  response, or no session, fails the attempt. The script now ends after 62 s.
- **Test:** `TestExportFailsWhenTheServerStopsResponding`, `TestExportWaitsForASlowStatement`.
- **Cost:** One connection every 2 s while a statement sends nothing.

Rejected: a timeout for each page. A healthy server sends nothing while it sorts a large table. A single stopped backend
of a responding server looks the same, and is still awaited.

The first test passed without the fix: its proxy forwarded the close that followed the server's idle timeout.
