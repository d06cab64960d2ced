"""Times "preceded by" in DuckDB, on an export: python3 recursive_sql.py URL/v1/trees/TREE TEXT SECONDS"""

import sys
import threading
import time
import urllib.request

import duckdb
import pyarrow as pa

request = urllib.request.Request(
    sys.argv[1] + "/export", None, {"Accept": "application/vnd.apache.arrow.stream"}
)
export = pa.ipc.open_stream(urllib.request.urlopen(request))
db = duckdb.connect(config={"threads": 8})
db.execute(
    """create table nodes as select id, parent,
       list_contains([e.kind for e in events], 'crash') as crash,
       list_contains([e.kind = 'fault' and contains(decode(e.body), ?) for e in events], true) as fault
       from export""",
    [sys.argv[2]],
)
print(db.sql("select count(*), sum(crash::int), sum(fault::int) from nodes").fetchall(), flush=True)
threading.Timer(float(sys.argv[3]), db.interrupt).start()
began = time.time()
try:
    after = """with recursive after as (select id, crash from nodes where fault
               union select n.id, n.crash from nodes n join after a on n.parent = a.id)
               select count(*) from after where crash"""
    print(db.sql(after).fetchall(), end=" ")
except duckdb.InterruptException:
    print("interrupted", end=" ")
print(f"after {time.time() - began:.1f} s")
