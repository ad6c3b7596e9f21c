version: "2"
run:
  build-tags: [faults, long]
linters:
  default: standard
  enable: [errorlint, misspell, nolintlint, unconvert, copyloopvar]
  exclusions:
    presets: [std-error-handling]
formatters:
  enable: [gofmt]
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
