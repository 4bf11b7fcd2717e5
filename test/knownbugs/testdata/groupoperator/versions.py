"""Extends harness.py with servers of a given major version and pg_upgrade."""
import contextlib, os, shutil, subprocess
from harness import AS_NOBODY, SetupError

BINARY_DIRECTORIES = {16: os.environ.get("POSTGRESQL_16_BIN", "/tmp/tablesplit-ci/postgresql-16/bin"),
                      18: os.environ.get("POSTGRESQL_18_BIN", "/tmp/tablesplit-ci/postgresql/bin")}


def use_versions(environment, source=16, shards=16):
    """Makes environment.create_databases start servers of these major versions."""
    start_server, original_path = environment.start_server, os.environ["PATH"]

    def start_versioned_server(name, settings=()):
        version = source if name == "source" else shards
        os.environ["PATH"] = BINARY_DIRECTORIES[version] + os.pathsep + original_path
        try:
            server = start_server(name, settings)
        finally:
            os.environ["PATH"] = original_path
        server.version, run_tool = version, server.run_tool
        server.run_tool = lambda tool, *arguments, **options: run_tool(
            os.path.join(BINARY_DIRECTORIES[server.version], tool) if tool.startswith("pg_") or tool == "initdb" else tool, *arguments, **options)
        return server

    environment.start_server = start_versioned_server


def upgrade_server(server, version=18):
    """Stops server, runs pg_upgrade, and starts the new server with the same settings and port."""
    server.control_server("-m", "fast", "stop")
    old_version, old_directory, new_directory = server.version, server.data_directory + "-old", server.data_directory
    shutil.rmtree(old_directory, ignore_errors=True)
    os.rename(new_directory, old_directory)
    server.version = version
    server.run_tool("initdb", "-D", new_directory, "-U", "postgres", "-A", "trust", "-E", "UTF8", "--locale=C", "-N",
                    *(["--no-data-checksums"] if version >= 18 > old_version else []))
    with open(os.path.join(old_directory, "postgresql.conf")) as old, open(os.path.join(new_directory, "postgresql.conf"), "a") as new:
        new.write("\nport=" + old.read().split("\nport=", 1)[1])
    result = subprocess.run([*AS_NOBODY, os.path.join(BINARY_DIRECTORIES[version], "pg_upgrade"), "-N", "-U", "postgres",
        "-b", BINARY_DIRECTORIES[old_version], "-d", old_directory, "-D", new_directory],
        cwd=os.path.dirname(new_directory), text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    if result.returncode:
        logs = subprocess.run(f"tail -n 15 {new_directory}/pg_upgrade_output.d/*/*.txt {new_directory}/pg_upgrade_output.d/*/log/*dump_*.log",
                              shell=True, text=True, capture_output=True).stdout
        raise SetupError(f"pg_upgrade exited with {result.returncode}: {result.stdout[-1000:]} {logs}")
    server.control_server("start")
