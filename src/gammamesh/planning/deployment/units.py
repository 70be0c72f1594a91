"""systemd template units, one per role. The instance name is the process name."""

from pathlib import Path

from gammamesh.importers.hosts_file import HostRole

UNIT_TEMPLATE = """\
[Unit]
Description=gammamesh {role} %i
Wants=network-online.target
After=network-online.target time-sync.target
StartLimitIntervalSec=0

[Service]
Type=exec
User=gammamesh
EnvironmentFile=-/etc/gammamesh/%i.env
Environment=NUMBA_CACHE_DIR=%C/gammamesh
ExecStart=/opt/gammamesh/bin/gammamesh {role} --plan /etc/gammamesh --name %i {options} $OPTIONS
{reload}Restart=always
RestartSec=2
# Status 2 is an invalid plan or option. A port or device that is busy or missing is retried.
RestartPreventExitStatus=2
Environment=GAMMAMESH_UNAVAILABLE_STATUS=75
StateDirectory=gammamesh/%i
StateDirectoryMode=0700
CacheDirectory=gammamesh
RuntimeDirectory=gammamesh/%i
RuntimeDirectoryPreserve=yes
UMask=0077
NoNewPrivileges=yes
ProtectSystem=strict
ProtectHome=yes
PrivateTmp=yes

[Install]
WantedBy=multi-user.target
"""
ROLE_OPTIONS: dict[HostRole, str] = {
    "node": "--data %S/gammamesh/%i",
    "desk": "--data %S/gammamesh/%i",
    "detector": "",
    "detectors": "--site /etc/gammamesh/detectors.csv",
}


def write_units(directory: Path, roles: set[HostRole]) -> None:
    directory.mkdir(exist_ok=True)
    for role in roles:
        reload = "ExecReload=/bin/kill -HUP $MAINPID\n" if role == "node" else ""
        unit = UNIT_TEMPLATE.format(role=role, options=ROLE_OPTIONS[role], reload=reload)
        (directory / f"gammamesh-{role}@.service").write_text(unit)
