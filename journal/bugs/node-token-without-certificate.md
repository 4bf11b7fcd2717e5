# The node token worked over HTTPS without a client certificate

- **Found by:** a model that tested the clients and connectors.
- **Symptom:** With TLS, `node.token` alone read, wrote and deleted rows through a gateway.
- **Cause:** Only the RPC server checked the certificate. The HTTPS listener requests none.
- **Fix:** HTTPS answers a node token with 401. No node uses that API.
- **Test:** `TestNodeTokenIsRefusedOverHTTPS`.
- **Cost:** A probe or scraper that used the node token needs a read token.
