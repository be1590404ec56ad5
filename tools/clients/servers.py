"""Real servers on loopback, each with Matrix's client API."""

import json
import socket
import subprocess
import time
import urllib.error
import urllib.request
from contextlib import ExitStack
from pathlib import Path
from typing import Any

REGISTRATION_TOKEN = "the operator's token"
PATIENCE_S = 90
WITHOUT_PROXY = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def free_ports(count: int) -> list[int]:
    with ExitStack() as stack:
        sockets = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(count)]
        return [it.getsockname()[1] for it in sockets]


class Server:
    """A process that ends with its `stack`."""

    def __init__(self, stack: ExitStack, folder: Path) -> None:
        self.federation_port, self.client_port, self.api_port = free_ports(3)
        self.name = f"127.0.0.1:{self.federation_port}"
        self.url = f"http://127.0.0.1:{self.client_port}"
        self.folder = folder
        self.command: list[str | Path] = []
        self.process: subprocess.Popen[bytes] | None = None
        folder.mkdir(exist_ok=True)
        stack.callback(self.kill)

    def start(self) -> None:
        with (self.folder / "log").open("ab") as log:
            self.process = subprocess.Popen(self.command, cwd=self.folder, stdout=log, stderr=log)
        self.wait_for(f"{self.url}/_matrix/client/versions")

    def wait_for(self, url: str) -> None:
        deadline = time.monotonic() + PATIENCE_S
        while self.process and self.process.poll() is None and time.monotonic() < deadline:
            try:
                WITHOUT_PROXY.open(url).close()
                return
            except urllib.error.URLError:
                time.sleep(0.05)
        raise RuntimeError(f"{self.name} does not answer:\n{(self.folder / 'log').read_text()}")

    def kill(self) -> None:
        if self.process:
            self.process.kill()
            self.process.wait()


class Roomstate(Server):
    def __init__(self, stack: ExitStack, folder: Path, program: Path, *settings: str) -> None:
        super().__init__(stack, folder)
        self.api = f"http://127.0.0.1:{self.api_port}"
        self.command = [program, "serve", "--trial", "--name", self.name, "--listen", self.name, "--data", "data"]
        self.command += ["--api-listen", f"127.0.0.1:{self.api_port}"]
        own = [f"client.listen=127.0.0.1:{self.client_port}", f"client.registration_token={REGISTRATION_TOKEN}"]
        for setting in [*own, *settings]:
            self.command += ["--set", setting]
        self.start()

    def post(self, path: str, body: object) -> Any:
        """A request to the local API."""
        headers = {"Content-Type": "application/json"}
        request = urllib.request.Request(f"{self.api}/_roomstate/v1/{path}", json.dumps(body).encode(), headers)
        with WITHOUT_PROXY.open(request) as response:
            return json.load(response)


class Synapse(Server):
    def __init__(self, stack: ExitStack, folder: Path, python: Path) -> None:
        super().__init__(stack, folder)
        certify = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=127.0.0.1 -keyout tls.key -out tls.crt"
        subprocess.run(certify.split(), cwd=folder, check=True, capture_output=True)
        # JSON is YAML too.
        (folder / "homeserver.yaml").write_text(json.dumps(self.settings()))
        self.command = [python, "-m", "synapse.app.homeserver", "-c", "homeserver.yaml"]
        self.start()

    def settings(self) -> dict[str, Any]:
        def listener(port: int, tls: bool, *names: str) -> dict[str, Any]:
            resources = [{"names": names}]
            return {"port": port, "tls": tls, "type": "http", "bind_addresses": ["127.0.0.1"], "resources": resources}

        return {
            "server_name": self.name,
            "listeners": [listener(self.federation_port, True, "federation"), listener(self.client_port, False, "client")],
            "tls_certificate_path": "tls.crt",
            "tls_private_key_path": "tls.key",
            "signing_key": "ed25519 a " + "A" * 43,
            "macaroon_secret_key": "a test",
            "database": {"name": "sqlite3", "args": {"database": "homeserver.db"}},
            "report_stats": False,
            "enable_registration": True,
            "enable_registration_without_verification": True,
            "federation_verify_certificates": False,
            "ip_range_blacklist": [],
            "trusted_key_servers": [],
            "rc_message": {"per_second": 100, "burst_count": 100},
        }
