"""One MinIO server on loopback, with drives that can be taken away. MINIO names the program."""

import socket

import boto3
import botocore.config
from rig_store import *

MINIO_KEYS = {"AWS_ACCESS_KEY_ID": "rootline", "AWS_SECRET_ACCESS_KEY": "rootline-secret"}


class Minio:
    def __init__(self, drives):
        self.dir = os.path.abspath(tempfile.mkdtemp(prefix="minio-", dir=os.environ.get("WORK")))
        with socket.socket() as listener:
            listener.bind(("127.0.0.1", 0))
            self.url = f"http://127.0.0.1:{listener.getsockname()[1]}"
        env = {
            "MINIO_ROOT_USER": MINIO_KEYS["AWS_ACCESS_KEY_ID"],
            "MINIO_ROOT_PASSWORD": MINIO_KEYS["AWS_SECRET_ACCESS_KEY"],
            "HOME": self.dir,
            "MINIO_CI_CD": "1",
            "MINIO_UPDATE": "off",
            "MINIO_BROWSER": "off",
            "GOMAXPROCS": "2",
        }
        self.drives, log = [f"{self.dir}/{n}" for n in range(drives)], open(self.dir + "/log", "a")
        self.server = subprocess.Popen(
            [os.environ["MINIO"], "server", "--address", self.url[7:], *self.drives],
            env=env,
            stdout=log,
            stderr=log,
        )
        atexit.register(self.close)
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        assert wait_for(self.is_healthy, 30)
        self.s3 = boto3.client(
            "s3",
            "us-east-1",
            endpoint_url=self.url,
            **{name.lower(): key for name, key in MINIO_KEYS.items()},
            config=botocore.config.Config(proxies={}, retries={"total_max_attempts": 1}),
        )
        self.s3.create_bucket(Bucket="rootline")

    def is_healthy(self):
        return call(self.url, "GET", "/minio/health/cluster", timeout=3)[0] == 200

    def unplug(self, drive):
        """Its folder vanishes, and its contents are kept."""
        os.rename(self.drives[drive], self.drives[drive] + ".away")

    def plug(self, drive):
        shutil.rmtree(self.drives[drive], ignore_errors=True)
        os.rename(self.drives[drive] + ".away", self.drives[drive])

    def close(self):
        self.server.kill()
        self.server.wait()
        shutil.rmtree(self.dir, ignore_errors=True)
