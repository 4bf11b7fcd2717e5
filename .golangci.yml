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
        protocol:
          files: ["**/internal/{change,clusterversion,stream,backfill,verify,handoff,lifecycle,recovery,rangejob,failure,mutation,admission,wait,wire}/*.go", "!$test"]
          # An allow-list also excludes a new store, and a package that imports one.
          list-mode: lax
          allow:
            - github.com/tablesplit/tablesplit/internal/change$
            - github.com/tablesplit/tablesplit/internal/clusterversion$
            - github.com/tablesplit/tablesplit/internal/rangejob$
            - github.com/tablesplit/tablesplit/internal/verify$
            - github.com/tablesplit/tablesplit/internal/recovery$
            - github.com/tablesplit/tablesplit/internal/failure$
            - github.com/tablesplit/tablesplit/internal/mutation$
            - github.com/tablesplit/tablesplit/internal/admission$
            - github.com/tablesplit/tablesplit/internal/wait$
            - github.com/tablesplit/tablesplit/internal/wire$
          deny:
            - {pkg: github.com/tablesplit/tablesplit/, desc: "depend on the interfaces in change, not on a concrete store or the transport"}
        client:
          files: ["**/client/*.go", "!$test"]
          list-mode: lax
          allow:
            - github.com/tablesplit/tablesplit/internal/change$
            - github.com/tablesplit/tablesplit/internal/clusterversion$
            - github.com/tablesplit/tablesplit/internal/failure$
            - github.com/tablesplit/tablesplit/internal/query$
            - github.com/tablesplit/tablesplit/internal/routing$
            - github.com/tablesplit/tablesplit/internal/rpc$
            - github.com/tablesplit/tablesplit/internal/schema$
            - github.com/tablesplit/tablesplit/internal/wait$
            - github.com/tablesplit/tablesplit/internal/wire$
          deny:
            - {pkg: github.com/tablesplit/tablesplit/, desc: an application must not link the server}
        history:
          files: ["**/internal/history/*.go", "!$test"]
          deny:
            - {pkg: github.com/tablesplit/tablesplit/, desc: the checker shares no logic with what it checks}
  exclusions:
    presets: [std-error-handling]
formatters:
  enable: [gofmt]
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
