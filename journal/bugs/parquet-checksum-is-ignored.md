# A Parquet page that fails its checksum is imported

**Found by:** trials of public reports, by a model.

**How it showed.** A flipped bit was stored as a wrong body.

**Cause.** The library was built without its `crc` feature.

**Fix.** It is built with it.

**Cost.** A checksum of each page that has one.

**Test.** The script `parquet_checksum_is_ignored`.
