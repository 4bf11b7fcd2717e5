VERSION ?= $(shell git describe --tags --match 'v*' --always --dirty 2>/dev/null || echo development)
LDFLAGS := -X github.com/tablesplit/tablesplit/internal/cli.version=$(VERSION)
RELEASE := tablesplit-$(VERSION)-$(shell go env GOOS)-$(shell go env GOARCH)
PACKAGES ?= ./...
LINTER := .tools/golangci-lint-v2.15.0

.PHONY: build test test-short lint demo release fixture clean

build:
	go build -ldflags '$(LDFLAGS)' -o bin/tablesplit ./cmd/tablesplit

# Many tests start whole clusters, so a package gets 8 cores to itself, and runs at most 4 tests at once.
test:
	go test -p $$(( ($$(nproc) + 7) / 8 )) -parallel $$(( $$(nproc) < 4 ? $$(nproc) : 4 )) -timeout 90m $(TESTFLAGS) $(PACKAGES)

# The packages that need no server or cluster, without the two that take over a minute.
test-short:
	go test $(TESTFLAGS) $$(go list ./client/... ./internal/... ./pgroute/... | \
		grep -Ev '/(backend/postgres|backend/opensearch|cluster/replication|harness/simulation)$$')

lint: $(LINTER)
	go build ./...
	GOOS=windows go build ./client ./pgroute
	GOOS=darwin go build ./client ./pgroute
	go vet ./...
	go vet -tags mutation,fixture,generatedrows ./...
	go mod tidy -diff
	$(LINTER) run --allow-parallel-runners ./...

$(LINTER):
	GOBIN=$(CURDIR)/.tools go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.15.0
	mv .tools/golangci-lint $@

demo:
	go run ./cmd/tablesplit demo

release:
	rm -rf dist/$(RELEASE)
	go build -trimpath -ldflags '$(LDFLAGS)' -o dist/$(RELEASE)/tablesplit ./cmd/tablesplit
	cp -R README.md CHANGELOG.md api deploy docs journal workloads dist/$(RELEASE)/
	tar -C dist -czf dist/$(RELEASE).tar.gz $(RELEASE)
	rm -rf dist/$(RELEASE)

# Adds a stopped cluster that every later release must open. It takes 6 minutes, because receipts rotate after 5.
fixture:
	go test -tags fixture ./test/compatibility -timeout 20m -run TestGenerateFixture -generate $(or $(NAME),$(error usage: make fixture NAME=VERSION))

clean:
	rm -rf bin dist .tools
