"""A cache node. It keeps nothing on disk, and evicts only entries that can expire."""

import json

import psutil

from siteswitch_lab.binaries import program
from siteswitch_lab.servers.base import Server


class Valkey(Server):
    def prepare(self) -> list[str]:
        usual_mib = psutil.virtual_memory().total * 2 // 3 >> 20 if self.plan.has_its_machine(self.node) else 512
        settings = {
            "bind": self.node.host,
            "port": self.node.port(),
            "requirepass": self.folder.secret("cache"),
            "save": '""',
            "appendonly": "no",
            "maxmemory": f"{self.plan.options.memory_mib.cache or usual_mib}mb",
            "maxmemory-policy": "volatile-lru",
        }
        if self.plan.options.store_tls:
            files = {"tls-cert-file": self.folder.cert_file, "tls-key-file": self.folder.key_file}
            settings |= {name: json.dumps(str(file), ensure_ascii=False) for name, file in files.items()}
            settings |= {"port": 0, "tls-port": self.node.port(), "tls-auth-clients": "no"}
        path = self.write_settings("conf", "".join(f"{name} {value}\n" for name, value in settings.items()))
        return [program("valkey-server"), str(path), "--dir", str(self.disk)]
