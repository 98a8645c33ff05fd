"""The enrolment service stops working although the cluster and the provider do."""

import json
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from catalogue import Seen, case
from processes import HOST, Process
from rig import Rig
from waits import NEVER, aside, need, until, waited

PROVIDER_PORT = 9100
ISSUER = f"http://{HOST}:{PROVIDER_PORT}"


class Provider(BaseHTTPRequestHandler):
    """Enough of one for the service to start. One document has both its settings and its key."""

    def do_GET(self) -> None:
        key = {"kty": "OKP", "crv": "Ed25519", "x": "A" * 43}
        body = json.dumps({"issuer": ISSUER, "jwks_uri": ISSUER, "keys": [key]}).encode()
        self.send_response_only(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


def _starts(rig: Rig, service: Process) -> bool:
    rules = rig.folder / "rules.toml"
    rules.write_text(
        f'issuer = "{ISSUER}"\naudience = "app"\ngrant = [{{ group = "crew", space = "yard", role = "reader" }}]'
    )
    service.spawn("enrol", "serve", service.data, "--rules", rules, "--listen", f"{HOST}:{service.http_port}")
    took = waited(lambda: not service.is_running() or service.call("GET", "/healthz")[0] == 200, 90)
    return took < NEVER and service.is_running()


@case(40)
def the_enrolment_service_loses_a_cluster_whose_nodes_are_replaced(rig: Rig) -> Seen:
    """They are replaced one by one while nobody signs in. Then the service is restarted."""
    nodes = rig.start()
    threading.Thread(target=ThreadingHTTPServer((HOST, PROVIDER_PORT), Provider).serve_forever, daemon=True).start()
    service = rig.enrol("service", role="admin")
    need(_starts(rig, service), "the service starts")
    for old in [] if rig.is_control else nodes:
        new = rig.new_node()
        replacing = aside(rig.attempt, "cluster", "replace-node", rig.cluster, f"{old.index}={new.address}")
        until(lambda: new.address in rig.map.read_text(), "the new map is written")  # noqa: B023
        new.start()
        need(replacing.result().code == 0, "the node is replaced")
        old.kill()
        waited(lambda: new.address in (service.data / "cluster.toml").read_text(), 30)  # noqa: B023
    service.stop()
    return not _starts(rig, service), f"it says: {service.log_file.read_text()[-300:]}"
