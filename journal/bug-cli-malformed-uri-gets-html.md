# A malformed URI gets an HTML error (open)

Found by a model testing the command line and the API.

- **Symptom:** `GET /api/v1/jobs/100%` gets status 400 with HTML instead of `code` and `message`.
- **Cause:** The JDK's `HttpServer` parses the request line, and answers before any handler runs.
- **Status:** Open. A fix needs another HTTP server. The command line and the web UI encode their paths.
- **Test:** `HttpApiTest.refusesMalformedUriWithJson`, an expected failure.
