#!/usr/bin/env bash
# Checks what users install: the release archive and `go install` from a clone each run the demo outside the checkout,
# and another module can import the client without the server's packages.
set -euo pipefail
cd "$(dirname "$0")/.."
checkout="$PWD"
work="$(mktemp -d)"
trap 'rm -rf "$work"' EXIT

make release VERSION=check
tar -C "$work" -xzf dist/tablesplit-check-*.tar.gz
rm dist/tablesplit-check-*.tar.gz
mkdir "$work/clone" && git archive HEAD | tar -C "$work/clone" -x
(cd "$work/clone" && GOBIN="$work/installed" go install ./cmd/tablesplit)
rm -rf "$work/clone"

cd "$work"
tablesplit-check-*/tablesplit --version | grep -x 'tablesplit version check'
for executable in tablesplit-check-*/tablesplit installed/tablesplit; do
	"$executable" completion bash | bash -n
	"$executable" demo
done

mkdir application && cd application
cp "$checkout/examples/go/main.go" "$checkout/go.sum" .
go mod init example.com/application
go mod edit -require github.com/tablesplit/tablesplit@v0.0.0 -replace "github.com/tablesplit/tablesplit=$checkout"
go mod tidy
go build .
if go list -deps . | grep -E 'pebble|etcd|roaring|jackc|opensearch|prometheus|cobra'; then
	echo "the client depends on the server's packages" >&2
	exit 1
fi
