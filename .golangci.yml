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
          files: ["**/internal/{change,stream,backfill,verify,handoff,rangejob}/*.go", "!$test"]
          deny:
            - {pkg: github.com/tablesplit/tablesplit/internal/rowstore, desc: &interfaces "depend on the interfaces in change, not on a concrete store"}
            - {pkg: github.com/tablesplit/tablesplit/internal/search, desc: *interfaces}
            - {pkg: github.com/tablesplit/tablesplit/internal/postgres, desc: *interfaces}
            - {pkg: github.com/tablesplit/tablesplit/internal/opensearch, desc: *interfaces}
            - {pkg: github.com/tablesplit/tablesplit/internal/memorystore, desc: *interfaces}
            - {pkg: github.com/tablesplit/tablesplit/internal/replication, desc: *interfaces}
            - {pkg: github.com/tablesplit/tablesplit/internal/rpc, desc: *interfaces}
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
