"""One tree's descriptor is damaged, and `rootline trees` and `rootline status` fail for the whole cluster.

Promise D9, as for a stray object under `catalog/`.
Cause: catalog/directory.rs `live_names` fails if any descriptor does not load.
Expected: the sound tree is listed.
--control damages nothing.
"""

from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
url, store = c.url("query0"), c.url("store0")
for tree in ("damaged", "sound"):
    must(url, "PUT", "/v1/trees/" + tree)
if "--control" not in sys.argv:
    data = bytearray(call(store, "GET", "/rootline/catalog/damaged")[1])
    data[10] ^= 1
    assert call(store, "PUT", "/rootline/catalog/damaged", bytes(data))[0] == 200
said = [run(command, "--url", url)[1] for command in ("trees", "status")]
print(said)
verdict(
    not all("sound" in text for text in said), "one damaged descriptor hides the other trees and the nodes"
)
