# A hedged upload could recreate a deleted object

`S3StorageTest.transfersAndDeletesOnlyTheNamedKeys` once read a deleted key under load. The cause is inferred from the code, because that run had no log of requests.

**Cause.** The slower of two equal PUT requests can arrive after the object's deletion, when `If-None-Match` no longer stops it.

**Fix.** A deletion waits up to 10 s for its client's unanswered PUT requests below its path. A late request of another process can still leave an object, as after any timeout.

**Test.** `S3StorageTest.aLateDuplicateDoesNotRecreateADeletedObject`.

**Cost.** A deletion directly after a hedged upload waits for the slower request. It was not measured.
