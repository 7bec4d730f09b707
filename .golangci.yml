version: "2"

run:
  tests: true
  build-tags: [external, mutants]
  timeout: 15m
  allow-parallel-runners: true

linters:
  default: standard # errcheck, govet, ineffassign, staticcheck, unused
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - durationcheck
    - errorlint
    - forbidigo
    - gocheckcompilerdirectives
    - gocritic
    - intrange
    - makezero
    - misspell
    - nilnesserr
    - nolintlint
    - reassign
    - unconvert
    - usestdlibvars
    - wastedassign
  settings:
    depguard:
      rules:
        core: # decisions do no I/O
          files: ["!$test", "**/internal/core/**"]
          list-mode: strict
          allow: [requorum/internal/core, bytes, cmp, crypto/sha256, encoding, errors, fmt, hash, iter, maps, math, reflect, slices, sort, strconv, strings, time, unicode]
        product:
          files: ["!$test", "!**/internal/cli/**", "!**/internal/lab/**"]
          deny:
            - { pkg: requorum/internal/lab, desc: the product must not depend on its own simulation or checker }
    forbidigo:
      forbid:
        - { pattern: '^(time\.(Now|Since|Until|Sleep|After|AfterFunc|Tick|NewTicker|NewTimer)|fmt\.Print.*)$', msg: core is told the time and prints nothing }
    nolintlint:
      require-explanation: true
      require-specific: true
  exclusions:
    presets: [std-error-handling]
    rules:
      - { linters: [forbidigo], path-except: ^internal/core/ }
      - { linters: [forbidigo], path: _test\.go$ }

formatters:
  enable: [gofmt]

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
