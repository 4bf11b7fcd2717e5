# One OpenSearch address with an invalid certificate failed requests

- **Found by:** a model that tested TLS.
- **Symptom:** Nothing reported the expired certificate of one address. A test then showed that a request sent there
  failed, although another address was healthy.
- **Cause:** The library tries the next address after a network error, but not after a failed verification.
- **Fix:** That failure becomes a network error, and the node logs it once until the address has worked again.
- **Test:** `TestAddressWithAnInvalidCertificateIsLoggedAndAvoided`.
- **Cost:** A map lookup for each request. `status` does not show single addresses.
