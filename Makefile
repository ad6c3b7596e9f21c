export PATH := $(CURDIR)/bin/go/bin:$(PATH):$(CURDIR)/bin/seaweedfs/bin
LINT_VERSION := v2.15.0
# Test packages run whole clusters on one disk, and some hold them to the promised deadlines.
AT_ONCE := $(shell echo $$(( $$(nproc) / 16 + 1 )))
# A test's nodes and tenants keep several cores busy.
IN_A_PACKAGE := $(shell echo $$(( ($$(nproc) + 3) / 4 )))
# Under systemd, the tests of limits need a cgroup with every controller.
SCOPE := $(if $(wildcard /run/systemd/system),systemd-run --quiet --scope -p Delegate=yes)

# Runs tests, and records the output and duration of each in bin/tests-NAME.json. The causes of any failures come last.
GOTESTSUM := go run gotest.tools/gotestsum@v1.13.0
run_tests = mkdir -p bin && $(SCOPE) $(GOTESTSUM) --jsonfile bin/tests-$(1).json -- -count=1 $(2) || \
	{ go run ./internal/lab/causes <bin/tests-$(1).json; exit 1; }

.PHONY: deb demo fuzz journal build setup test test-quick test-long slowest lint

demo: build
	bin/tidewell doctor
	scripts/demo

build: setup
	CGO_ENABLED=0 go build -o bin/ ./cmd/...

deb: build
	packaging/build-deb bin/tidewell dist/tidewell.deb

setup:
	@scripts/setup

# The packages under test/ drive real node processes, which the race detector would not see into.
# They run one at a time: each starts dozens of nodes, whose cgroups all queue for one lock in the kernel.
test: setup
	$(call run_tests,units,-p $(AT_ONCE) -parallel $(IN_A_PACKAGE) -race -timeout 20m ./cmd/... ./internal/...)
	$(call run_tests,clusters,-p 1 -parallel $(IN_A_PACKAGE) -timeout 40m ./test/...)

# The unit tests and the simulation, without the race detector.
test-quick: setup
	$(call run_tests,quick,-p $$(( 4 * $(AT_ONCE) )) ./cmd/... ./internal/...)

# Lists the slowest tests of the last `make test`.
slowest:
	@cat bin/tests-units.json bin/tests-clusters.json | $(GOTESTSUM) tool slowest --num 40

test-long:
	@command -v micromamba >/dev/null || { echo "Install micromamba first: these tests take SeaweedFS, Gitea and the current Node from conda-forge." >&2; exit 1; }
	@scripts/setup scripts/packages-long.txt
	command -v weed || micromamba create -q -y -p $(CURDIR)/bin/seaweedfs -c conda-forge seaweedfs=4.18
	$(call run_tests,long,-p $(AT_ONCE) -tags long -timeout 120m ./...)

# A count of runs, since Go 1.26 can report the end of a time limit as a failure.
fuzz: setup
	git grep -o '^func Fuzz[A-Za-z]*' -- '*_test.go' | while IFS=': ' read -r file _ target; do \
		go test "./$${file%/*}" -run '^$$' -fuzz "^$$target$$" -fuzztime 20000x -fuzzminimizetime 1x || exit; done

lint: setup
	go run github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$(LINT_VERSION) run ./...
	go vet ./...
	black --check --diff --quiet test/known
	flake8 --config test/known/.flake8 test/known

journal:
	go run ./internal/lab/journal
