version: "2"
run:
  timeout: 10m
linters:
  default: standard
  enable: [bodyclose, copyloopvar, depguard, errorlint, misspell, nolintlint, unconvert, usestdlibvars, wastedassign]
  settings:
    errcheck:
      exclude-functions: [fmt.Fprint, fmt.Fprintf, fmt.Fprintln]
    depguard:
      rules:
        # An allow-list also excludes a package that is added later.
        system:
          files: ["**/internal/system/**", "!$test"]
          list-mode: lax
          allow:
            - github.com/tablesplit/tablesplit/internal/system/
            - github.com/tablesplit/tablesplit/internal/protocol/wire$
          deny:
            - {pkg: github.com/tablesplit/tablesplit/, desc: "system knows nothing of tables or clusters"}
        protocol:
          files: ["**/internal/protocol/**", "!$test"]
          list-mode: lax
          allow:
            - github.com/tablesplit/tablesplit/internal/protocol/
            - github.com/tablesplit/tablesplit/internal/system/wait$
          deny:
            - {pkg: github.com/tablesplit/tablesplit/, desc: "the protocol does no I/O"}
        split:
          files: ["**/internal/split/**", "!$test"]
          list-mode: lax
          allow:
            - github.com/tablesplit/tablesplit/internal/split/
            - github.com/tablesplit/tablesplit/internal/protocol/
            - github.com/tablesplit/tablesplit/internal/system/admission$
            - github.com/tablesplit/tablesplit/internal/system/wait$
          deny:
            - {pkg: github.com/tablesplit/tablesplit/, desc: "depend on the interfaces in change, not on a concrete store or the transport"}
        cluster:
          files: ["**/internal/{cluster,table}/**", "!$test"]
          deny:
            - {pkg: github.com/tablesplit/tablesplit/internal/backend/, desc: only a server chooses a back end}
        harness:
          files: ["**/internal/{backend,cluster,server,table}/**", "**/pgroute/*.go", "!$test"]
          deny:
            - {pkg: github.com/tablesplit/tablesplit/internal/harness/, desc: only cli and tests import the harness}
            - {pkg: github.com/tablesplit/tablesplit/internal/cli, desc: the command line is the top layer}
        client:
          files: ["**/client/*.go", "!$test"]
          list-mode: lax
          allow:
            - github.com/tablesplit/tablesplit/internal/protocol/change$
            - github.com/tablesplit/tablesplit/internal/protocol/clusterversion$
            - github.com/tablesplit/tablesplit/internal/protocol/failure$
            - github.com/tablesplit/tablesplit/internal/table/query$
            - github.com/tablesplit/tablesplit/internal/cluster/routing$
            - github.com/tablesplit/tablesplit/internal/cluster/rpc$
            - github.com/tablesplit/tablesplit/internal/table/schema$
            - github.com/tablesplit/tablesplit/internal/system/wait$
            - github.com/tablesplit/tablesplit/internal/protocol/wire$
          deny:
            - {pkg: github.com/tablesplit/tablesplit/, desc: an application must not link the server}
        history:
          files: ["**/internal/harness/history/*.go", "!$test"]
          deny:
            - {pkg: github.com/tablesplit/tablesplit/, desc: the checker shares no logic with what it checks}
  exclusions:
    presets: [std-error-handling]
formatters:
  enable: [gofmt]
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
