# `import` merges nodes whose keys were rounded

**Found by:** the tester of the clients, a model.

**How it showed.** Keys of 2^100 in a Parquet DOUBLE or in JSON, and `9007199254740992.0` in CSV, were taken, and three rows became one node.

**Cause.** A number too large for the decimal parser counted as no number, as did `1e16` in JSON. A CSV key was checked only if it had a `+`.

**Fix.** The size is judged as a float, for every JSON or Parquet number and every CSV key with a point or a `+`. The same code read `1.5e-20` as 0, and took 16-bit floats past 2,048; both are fixed.

**Cost.** None. A CSV key such as `1e16` stays text, since it is also a short hash.

**Test.** `keys_that_were_rounded_are_refused`; the script `import_merges_rounded_keys`.
