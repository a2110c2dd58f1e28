TOOLS := $(CURDIR)/bin/tools
NODE_MODULES := node_modules/.package-lock.json
APT_GET := $(if $(filter 0,$(shell id -u)),,sudo) apt-get

.PHONY: build release check check-go test test-go lint-go generate web lint-web test-web test-model chromium seaweedfs test-alerts

build:
	go build -o bin/ ./cmd/...

# Writes an archive of static binaries for each architecture to dist/.
release:
	rm -rf dist
	set -e; for architecture in amd64 arm64; do \
		name=bivane-linux-$$architecture; \
		CGO_ENABLED=0 GOOS=linux GOARCH=$$architecture go build -buildvcs=auto -trimpath -ldflags=-s -o dist/$$name/ ./cmd/...; \
		cp -r LICENSE CHANGELOG.md deploy docs dist/$$name/; \
		tar -C dist --owner=0 --group=0 -czf dist/$$name.tar.gz $$name; \
	done
	cd dist && sha256sum *.tar.gz > SHA256SUMS

test: lint-go lint-web test-go test-web test-model test-alerts

# These packages start clusters of real processes, so each runs without competition for the CPU.
CLUSTER_PACKAGES := $(addprefix github.com/bivane/fabric/,cmd/bivane-bench examples/search-indexer internal/gateway/endtoend test/audit test/cluster)

# The tests of these packages simulate whole clusters or wait for real timeouts.
SLOW_PACKAGES := $(addprefix github.com/bivane/fabric/internal/,gateway/yjs harness/bench/runner harness/simulation \
	network/overlay node/fabric placement storage storage/objectstore)

# The linters and the quick tests, to run before each commit.
check:
	$(MAKE) --jobs --output-sync lint-go lint-web check-go

# A few seeds of the simulator stand in for the slow packages.
check-go:
	go test $$(go list ./... | grep -vxF $(addprefix -e ,$(CLUSTER_PACKAGES) $(SLOW_PACKAGES)))
	go run ./cmd/bivane-bench simulate --seed 1 --runs 20

test-go: seaweedfs
	go test -timeout 60m $$(go list ./... | grep -vxF $(addprefix -e ,$(CLUSTER_PACKAGES)))
	go test -timeout 60m -p 1 $(CLUSTER_PACKAGES)

# The tests of the archive start this S3 server on loopback. WEED names another copy of its executable.
WEED ?= $(TOOLS)/seaweedfs/bin/weed

seaweedfs: $(WEED)

$(TOOLS)/seaweedfs/bin/weed:
	micromamba create --yes --prefix $(TOOLS)/seaweedfs --override-channels --channel conda-forge seaweedfs

test-model:
	{ command -v spin && command -v cc; } || { $(APT_GET) update && $(APT_GET) install --yes spin gcc libc6-dev; }
	model/check.sh
	go run ./model/recovery
	go run ./model/revival

lint-go: $(TOOLS)/golangci-lint
	$(TOOLS)/golangci-lint run
	cd tools/jetstream-bench && $(TOOLS)/golangci-lint run

generate: $(TOOLS)/buf $(NODE_MODULES)
	$(TOOLS)/buf format --write
	$(TOOLS)/buf generate
	$(TOOLS)/buf generate --template sdk/typescript/buf.gen.yaml

$(TOOLS)/buf: tools/buf/go.mod
	GOBIN=$(TOOLS) go -C tools/buf install tool

$(TOOLS)/golangci-lint: tools/lint/go.mod
	GOBIN=$(TOOLS) go -C tools/lint install tool

web: $(NODE_MODULES)
	npx tsx web/build.ts

lint-web: $(NODE_MODULES)
	npx eslint .
	npx tsc --project tsconfig.source.json
	npx tsx web/build.ts --check

test-web: $(NODE_MODULES) chromium
	command -v "$${NGINX:-/usr/sbin/nginx}" || { $(APT_GET) update && $(APT_GET) install --yes nginx openssl; }
	npx vitest run

# Browser tests use the executable that CHROMIUM names, by default Debian's package.
chromium:
	command -v "$${CHROMIUM:-chromium}" || { $(APT_GET) update && $(APT_GET) install --yes chromium; }

$(NODE_MODULES): package-lock.json
	npm ci

PROMTOOL ?= $(TOOLS)/promtool

test-alerts: $(PROMTOOL)
	$(PROMTOOL) check rules deploy/prometheus/alerts.yml
	$(PROMTOOL) test rules deploy/prometheus/alerts_test.yml

# Installing Debian 12's package would also start a Prometheus server, so this only extracts the tool.
$(TOOLS)/promtool:
	$(APT_GET) update
	mkdir -p $(TOOLS) && cd $(TOOLS) && apt-get download prometheus
	dpkg-deb --fsys-tarfile $(TOOLS)/prometheus_*.deb | tar --extract --directory $(TOOLS) --strip-components 3 ./usr/bin/promtool
	rm $(TOOLS)/prometheus_*.deb
