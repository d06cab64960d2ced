"""Two nodes with one certificate, of which one forwards a call to the other."""

import ssl

from rig_door import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")


def issue(name, *options, is_an_authority):
    words = f"openssl req -x509 -newkey rsa:2048 -nodes -keyout {name}.key -out {name} -subj /CN={name}"
    words += f" -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=critical,CA:{str(is_an_authority).upper()}"
    subprocess.run([*words.split(), *options], cwd=c.dir, check=True, capture_output=True)


def forward_with(trusted):
    """Gives the verdict on the certificate `cert`."""
    trusting = ssl.create_default_context(cafile=f"{c.dir}/{trusted}")

    def ask(url, method, path):
        connection = http.client.HTTPSConnection(url[8:], context=trusting, timeout=90)
        connection.request(method, path)
        reply = connection.getresponse()
        return reply.status, reply.read().decode()

    def start(role):
        words = f"serve --role {role} --store s3://rootline/secure --endpoint {c.url('store0')} --listen 127.0.0.1:0"
        command = [
            os.path.abspath(BIN),
            *f"{words} --tls-cert cert --tls-key cert.key --tls-ca {trusted}".split(),
        ]
        process = subprocess.Popen(
            command, cwd=c.dir, env=KEYS, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True
        )
        atexit.register(process.kill)
        if not (said := process.stdout.readline()):
            verdict(CONTROL, "the node does not start")
        url = said.split()[-1]
        assert wait_for(lambda: ask(url, "GET", "/healthz")[0] == 200, 60)
        return url

    ingest, query = start("ingest"), start("query")
    assert wait_for(lambda: ask(ingest, "PUT", "/v1/trees/t")[0] == 200, 30)
    assert wait_for(lambda: ask(ingest, "POST", "/v1/trees/t/streams")[0] == 200, 30)
    forward = lambda: ask(query, "POST", "/v1/trees/t/streams")
    verdict(not wait_for(lambda: forward()[0] == 200, 15), f"a forwarded call gets {forward()}")
