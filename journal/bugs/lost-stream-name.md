# A lost stream name doubled an import

- **Found by** the project's own journal.
- **Showed as** a second run of `import` that saved its first part again.
- **Cause.** The name's object was its only record.
- **Fix.** Each name has a copy, which is written before anyone learns the stream. Opening the name puts a lost one back, and `verify` reports it until then.
- **Cost.** A read for each named open, and a write for the first.
- **Test.** `a_lost_stream_name_is_reported_and_gives_the_same_stream`; the script `lost_stream_name_doubles_an_import`.
- **Left.** A name of 0.4.0, or a restored one, gets its copy only when it is next opened.
