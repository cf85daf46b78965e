# DuckDB keeps the quotes of a later CSV file (open)

Found by a model testing the clients.

- **How it showed.** With its default options it read `q"r` as `"q""r"`.
- **Cause.** It detects the quote character from the first file, which had none.
- **Fix.** None. A task cannot know whether another file needs quotes, so every CSV header would need a quoted name. That changes the first line of all outputs, which [text-contract.md](text-contract.md) rejected. The files are valid RFC 4180, and the manual gives DuckDB's options.
- **Test.** `TaskOutputTest.duckDbDetectsQuotingThatTheFirstFileLacks` is expected to fail.
- **Cost.** None.
