"""S6: nodes check each other "against --tls-ca, or else against the system's authorities"; a plain node trusts none.

An operator turns TLS on one node at a time, with certificates that the system trusts (here through SSL_CERT_FILE).
The nodes that are still plain cannot call the one that has a certificate: "UnknownIssuer". Its /healthz is 200, so the
roll goes on, but it gets no seat; once the ingest nodes have been replaced, every append gets 503.

Cause: server/src/transport/tls.rs, `peer_roots`, gives an empty list of authorities to a node that advertises http://.

Expected: appends go on. --control names the same authority with --tls-ca. Needs openssl.
"""

# Needs: openssl

from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "256MiB")
KEY, ca, url = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes", c.dir + "/ca.pem", c.url("query0")
subprocess.run(
    f"openssl req -x509 {KEY} -keyout ca.key -out ca.pem -subj /CN=ca -days 30 && openssl req {KEY} -keyout tls.key -out csr -subj /CN=node"
    " && echo subjectAltName=IP:127.0.0.1 > names && openssl x509 -req -in csr -CA ca.pem -CAkey ca.key -days 30 -extfile names -out tls.pem",
    shell=True,
    cwd=c.dir,
    check=True,
    capture_output=True,
)
must(url, "PUT", "/v1/trees/t")
for name in ("query0", "compact0", "ingest0"):
    c.stop(name, signal.SIGTERM)
    c.procs[name]["env"]["SSL_CERT_FILE"] = ca
    c.procs[name]["command"] += ["--tls-ca", ca] * ("--control" in sys.argv)
    c.procs[name]["command"] += ["--tls-cert", c.dir + "/tls.pem", "--tls-key", c.dir + "/tls.key"] * (
        name == "ingest0"
    )
    c.start(name, wait=name != "ingest0")
works = wait_for(lambda: call(url, "POST", "/v1/trees/t/streams")[0] == 200, 20)
refusals = sum(
    "UnknownIssuer" in line for name in ("query", "compact") for line in open(f"{c.dir}/logs/{name}-0.log")
)
verdict(
    not works, f"no stream could be opened for 20 s; the plain nodes logged UnknownIssuer {refusals} times"
)
