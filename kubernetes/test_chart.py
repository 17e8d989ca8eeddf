#!/usr/bin/python3
"""Checks the chart against a real API server, and runs its pods' commands on loopback addresses.

No container runs. It needs helm, kubectl, kube-apiserver and etcd: see scripts/install-test-tools.
"""

import contextlib
import json
import os
import random
import re
import shutil
import subprocess
import tempfile
import time
import unittest
import urllib.request
from pathlib import Path

import yaml

HERE = Path(__file__).resolve().parent
TOOLS = Path.home() / ".cache/tailblame" if os.geteuid() else "/opt/tailblame"
os.environ["PATH"] += f":{TOOLS}/kubernetes/bin"

SECRET = "a secret of the chart's test"
NETWORK = f"127.{random.randrange(100, 200)}.{random.randrange(256)}"
VALUES = {
    "image": "registry.example/tailblame:1",
    "zones": ["a", "b", "c"],
    "fleet": {
        "cache": "16MB",
        "deadline": "1.5s",
        "backends": [{"name": "made", "type": "generated", "source": {"value_bytes": 100}}],
    },
}
WITH_DISK = {
    "fleet": VALUES["fleet"] | {"disk": "8MB"},
    "servers": {"disk": {"size": "1Gi", "storageClassName": "local-ssd"}},
}
APP = {
    "name": "shop",
    "image": "registry.example/shop:1",
    "securityContext": {
        "runAsNonRoot": True,
        "allowPrivilegeEscalation": False,
        "capabilities": {"drop": ["ALL"]},
        "seccompProfile": {"type": "RuntimeDefault"},
    },
}


def run(*command, given=None):
    done = subprocess.run(command, input=given, text=True, capture_output=True, timeout=120)
    if done.returncode:
        raise AssertionError(done.stdout + done.stderr)
    return done.stdout


def render(**changes):
    command = ["helm", "template", "cache", HERE / "chart", "--namespace=shop", "--values=-"]
    text = run(*command, "--kube-version=1.34.0", given=json.dumps(VALUES | changes))
    return [document for document in yaml.safe_load_all(text) if document]


def pods_of(documents):
    for document in documents:
        if "template" in document.get("spec", {}):
            name = {"name": document["metadata"]["name"]}
            spec = document["spec"]["template"]["spec"]
            for claim in document["spec"].get("volumeClaimTemplates", []):
                volume = claim["metadata"] | {"persistentVolumeClaim": {"claimName": "claimed"}}
                spec = spec | {"volumes": [*spec["volumes"], volume]}
            yield {"apiVersion": "v1", "kind": "Pod", "metadata": name, "spec": spec}


def eventually(attempt):
    until = time.monotonic() + 180
    while time.monotonic() < until:
        with contextlib.suppress(AssertionError, OSError):
            return attempt()
        time.sleep(0.5)
    return attempt()


def get(host, port, path):
    request = urllib.request.Request(f"http://{host}:{port}{path}")
    request.add_header("Authorization", f"Bearer {SECRET}")
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with direct.open(request, timeout=10) as reply:
        return reply.read().decode()


@unittest.skipUnless(shutil.which("kube-apiserver"), "Kubernetes' programs are not installed")
class ChartTest(unittest.TestCase):
    def setUp(self):
        self.place = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def start(self, name, command, **variables):
        with open(self.place / f"{name}.log", "w") as log:
            process = subprocess.Popen(command, stdout=log, stderr=log, env=os.environ | variables)
        self.addCleanup(process.wait)
        self.addCleanup(process.kill)

    def start_api_server(self):
        """Returns a kubectl command for it, in a namespace that allows only restricted pods."""
        host, key, tokens = f"{NETWORK}.200", self.place / "key.pem", self.place / "tokens"
        run("openssl", "genrsa", "-out", key)
        tokens.write_text("test,admin,1,system:masters\n")
        etcd = f"http://{host}:2379"
        self.start(
            "etcd",
            f"""etcd --data-dir={self.place}/etcd --listen-peer-urls=http://{host}:2380
            --listen-client-urls={etcd} --advertise-client-urls={etcd}""".split(),
        )
        self.start(
            "api",
            f"""kube-apiserver --etcd-servers={etcd} --cert-dir={self.place} --secure-port=6443
            --bind-address={host} --advertise-address={host} --endpoint-reconciler-type=none
            --token-auth-file={tokens} --service-cluster-ip-range=10.0.0.0/24
            --service-account-issuer=test --service-account-key-file={key}
            --service-account-signing-key-file={key}""".split(),
        )
        kubectl = f"""kubectl --kubeconfig=/dev/null --server=https://{host}:6443 --token=test
            --certificate-authority={self.place}/apiserver.crt --cache-dir={self.place}
            --namespace=shop --warnings-as-errors""".split()
        eventually(lambda: run(*kubectl, "get", "--raw=/readyz"))
        run(*kubectl, "create", "namespace", "shop")
        run(*kubectl, "label", "namespace/shop", "pod-security.kubernetes.io/enforce=restricted")
        run(*kubectl, "create", "serviceaccount", "default")
        return kubectl

    def test_the_api_server_takes_every_object_and_pod_as_restricted(self):
        create = [*self.start_api_server(), "create", "--dry-run=server", "--filename=-"]
        unsafe = list(pods_of(render(servers={"app": [APP | {"securityContext": {}}]})))

        def is_refused():
            with self.assertRaisesRegex(AssertionError, "violates PodSecurity"):
                run(*create, given=yaml.dump_all(unsafe))

        eventually(is_refused)
        labels = {"app.kubernetes.io/name": "shop", "app.kubernetes.io/instance": "live"}
        labelled = render(servers={"app": [APP], "podLabels": labels})
        for each in labelled:
            if each["kind"] == "Deployment":
                given = each["spec"]["template"]["metadata"]["labels"]
                self.assertEqual(given, given | labels)
        sidecars = render(servers={"app": [APP]}, files="certificates")
        for documents in render(), sidecars, labelled, render(**WITH_DISK):
            created = run(*create, given=yaml.dump_all([*documents, *pods_of(documents)]))
            self.assertEqual(len(re.findall("^pod/", created, re.M)), 5)

    def test_a_misspelt_or_missing_value_is_refused_by_name(self):
        for name, value in ("servers", {"replica": 3}), ("zones", []), ("image", ""):
            with self.assertRaisesRegex(AssertionError, name):
                render(**{name: value})

    def test_a_server_has_its_cache_in_memory_that_outlives_its_container(self):
        server = next(pod for pod in pods_of(render()) if "server" in pod["metadata"]["name"])
        (container,) = server["spec"]["containers"]
        mounts = {each["mountPath"]: each["name"] for each in container["volumeMounts"]}
        self.assertIn("--shared-memory=/run/tailblame", container["args"])
        self.assertIn(
            {"name": mounts["/run/tailblame"], "emptyDir": {"medium": "Memory"}},
            server["spec"]["volumes"],
        )

    def test_a_server_with_a_disk_keeps_its_name_and_volume_through_a_deploy(self):
        kinds = {each["kind"]: each for each in render(**WITH_DISK, relays={"replicas": 0})}
        self.assertNotIn("Deployment", kinds)
        workload, scaler = kinds["StatefulSet"], kinds["HorizontalPodAutoscaler"]
        self.assertEqual(scaler["spec"]["scaleTargetRef"]["kind"], "StatefulSet")
        (claim,) = workload["spec"]["volumeClaimTemplates"]
        (container,) = workload["spec"]["template"]["spec"]["containers"]
        mounts = {each["name"]: each["mountPath"] for each in container["volumeMounts"]}
        self.assertIn(f"--disk={mounts[claim['metadata']['name']]}", container["args"])
        with self.assertRaisesRegex(AssertionError, "servers.disk.size"):
            render(fleet=WITH_DISK["fleet"])

    def start_pods(self):
        """Starts a pod of each workload, at an address of its own. Returns those, by name."""
        documents = render(**WITH_DISK)
        (fleet,) = (each for each in documents if each["metadata"]["name"] == "cache-fleet")
        (self.place / "fleet.yaml").write_text(fleet["data"]["fleet.yaml"])
        pods = {pod["metadata"]["name"]: pod["spec"]["containers"][0] for pod in pods_of(documents)}
        hosts = {name: f"{NETWORK}.{number}" for number, name in enumerate(pods, 1)}
        names = self.place / "hosts"
        names.write_text("".join(f"{host} {name}.shop.svc\n" for name, host in hosts.items()))
        jars = subprocess.check_output(HERE.parent / "scripts/build", text=True).strip()
        self.variables = {
            "TAILBLAME_LIB": jars,
            "TAILBLAME_SECRET": SECRET,
            "TAILBLAME_SHARED_MEMORY": "off",
            "TAILBLAME_WARM_UP": "0s",
            "TAILBLAME_JAVA_OPTS": f"-Xmx192m -Djdk.net.hosts.file={names}",
        }
        for name, container in pods.items():
            line = " ".join(container["args"]).replace("/tmp/", f"{self.place}/{name}/")
            line = line.replace("/run/tailblame", "off")
            line = line.replace("/var/cache/tailblame", f"{self.place}/{name}/disk")
            line = line.replace("/etc/tailblame", str(self.place)).replace("$(POD)", name)
            self.start(
                name,
                [HERE.parent / "tailblame", *line.replace("0.0.0.0", hosts[name]).split()],
                **self.variables,
            )
        for name, container in pods.items():
            for kind in "startupProbe", "readinessProbe", "livenessProbe":
                probe = container[kind]["httpGet"]
                try:
                    eventually(lambda: get(hosts[name], probe["port"], probe["path"]))
                except OSError:
                    self.fail((self.place / f"{name}.log").read_text())
        return hosts

    def test_the_pods_form_a_fleet_that_has_every_metric_on_the_dashboard(self):
        hosts = self.start_pods()
        server, controller = hosts["cache-server-a"], hosts["cache-controller"]

        page = run(
            "redis-cli", "-h", server, "-p", "6380", "-a", SECRET, "--no-raw", "MGET", "made:1"
        )
        self.assertRegex(page, r'^1\) "')
        heard = r"tailblame_fleet_servers_heard 3\b"
        eventually(lambda: self.assertRegex(get(controller, 7401, "/metrics"), heard))
        in_pod = ["env", *(f"{name}={value}" for name, value in self.variables.items())]
        status = [*in_pod, HERE.parent / "tailblame", "status", self.place / "fleet.yaml"]
        eventually(lambda: self.assertIn("made", run(*status)))

        dashboard = (HERE / "chart/grafana.json").read_text()
        metrics = get(controller, 7401, "/metrics") + get(server, 7301, "/metrics")
        name = re.compile(r"tailblame_\w+")
        self.assertEqual(set(name.findall(dashboard)) - set(name.findall(metrics)), set())
        rules = [
            {"record": f"panel{panel['id']}{each['refId']}", "expr": each["expr"]}
            for panel in json.loads(dashboard.replace("$__rate_interval", "1m"))["panels"]
            for each in panel["targets"]
        ]
        (self.place / "rules").write_text(json.dumps({"groups": [{"name": "all", "rules": rules}]}))
        run("promtool", "check", "rules", self.place / "rules")


if __name__ == "__main__":
    unittest.main(verbosity=2)
