"""Asks Rootline and DuckDB the same drawn queries.

To run many, from `python/tests`:

    python -m sql_answers --first 0 --queries 100000

A query follows from its seed, so `--first SEED --queries 1` repeats one. Only the ids change between runs.
"""
