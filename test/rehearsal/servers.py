"""PostgreSQL servers with password authentication, each behind a pgbouncer in transaction mode."""

import os
import shutil
import socket
import subprocess
import time
from pathlib import Path
from typing import Any

import psycopg
from psycopg.rows import dict_row

PASSWORD = "rehearsal"
# PostgreSQL and pgbouncer refuse to run as root.
SERVER_USER = "nobody" if os.geteuid() == 0 else None


def find_free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return int(listener.getsockname()[1])


class Server:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.port = find_free_port()
        self.pooler_port = find_free_port()
        self.pooler: subprocess.Popen[bytes] | None = None
        directory.mkdir()
        if SERVER_USER:
            shutil.chown(directory, SERVER_USER)
        (directory / "password").write_text(PASSWORD)
        self.run_program("initdb -D data -U postgres -A scram-sha-256 --pwfile password -E UTF8 --no-locale --no-sync")
        (directory / "data/postgresql.auto.conf").write_text(
            f"port = {self.port}\nlisten_addresses = '127.0.0.1'\nunix_socket_directories = ''\nwal_level = logical\n"
            "max_slot_wal_keep_size = 1GB\nmax_connections = 300\nmax_replication_slots = 30\nmax_wal_senders = 30\n"
            "timezone = 'America/Chicago'\n"
        )
        (directory / "users.txt").write_text(f'"application" "{PASSWORD}"\n')
        (directory / "pgbouncer.ini").write_text(
            f"[databases]\n* = host=127.0.0.1 port={self.port}\n[pgbouncer]\nlisten_addr = 127.0.0.1\n"
            f"listen_port = {self.pooler_port}\nunix_socket_dir =\npool_mode = transaction\n"
            "auth_type = scram-sha-256\nauth_file = users.txt\nlogfile = pgbouncer.log\n"
        )

    def run_program(self, command: str) -> None:
        subprocess.run(command.split(), cwd=self.directory, user=SERVER_USER, check=True, stdout=subprocess.DEVNULL)

    def start(self) -> None:
        self.run_program("pg_ctl -D data -l postgresql.log start")
        self.pooler = subprocess.Popen(["pgbouncer", "-q", "pgbouncer.ini"], cwd=self.directory, user=SERVER_USER)
        while self.pooler.poll() is None:
            with socket.socket() as probe:
                if probe.connect_ex(("127.0.0.1", self.pooler_port)) == 0:
                    return
            time.sleep(0.05)
        raise RuntimeError(f"pgbouncer exited with status {self.pooler.returncode}")

    def stop(self) -> None:
        if self.pooler:
            self.pooler.kill()
            self.pooler.wait()
            self.pooler = None
            self.run_program("pg_ctl -D data stop")

    def get_url(self, role: str, database: str) -> str:
        port = self.pooler_port if role == "application" else self.port
        return f"postgresql://{role}:{PASSWORD}@127.0.0.1:{port}/{database}"

    def execute_sql(self, role: str, database: str, statements: str) -> list[dict[str, Any]]:
        with psycopg.connect(self.get_url(role, database), autocommit=True, row_factory=dict_row) as connection:
            cursor = connection.execute(statements)
            return cursor.fetchall() if cursor.description else []
