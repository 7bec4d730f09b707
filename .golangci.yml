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
        # Imports run down the layers: cli, lab, control, node, platform, wire, durable, core.
        durable:
          files: ["!$test", "**/internal/durable/**"]
          deny:
            - { pkg: requorum/internal/wire, desc: it is a higher layer }
            - { pkg: requorum/internal/platform, desc: it is a higher layer }
            - { pkg: requorum/internal/node, desc: it is a higher layer }
            - { pkg: requorum/internal/control, desc: it is a higher layer }
            - { pkg: requorum/internal/lab, desc: it is a higher layer }
            - { pkg: requorum/internal/cli, desc: it is a higher layer }
        wire:
          files: ["!$test", "**/internal/wire/**"]
          deny:
            - { pkg: requorum/internal/platform, desc: it is a higher layer }
            - { pkg: requorum/internal/node, desc: it is a higher layer }
            - { pkg: requorum/internal/control, desc: it is a higher layer }
            - { pkg: requorum/internal/lab, desc: it is a higher layer }
            - { pkg: requorum/internal/cli, desc: it is a higher layer }
        platform:
          files: ["!$test", "**/internal/platform/**"]
          deny:
            - { pkg: requorum/internal/node, desc: it is a higher layer }
            - { pkg: requorum/internal/control, desc: it is a higher layer }
            - { pkg: requorum/internal/lab, desc: it is a higher layer }
            - { pkg: requorum/internal/cli, desc: it is a higher layer }
        node:
          files: ["!$test", "**/internal/node/**"]
          deny:
            - { pkg: requorum/internal/control, desc: it is a higher layer }
            - { pkg: requorum/internal/lab, desc: it is a higher layer }
            - { pkg: requorum/internal/cli, desc: it is a higher layer }
        control:
          files: ["!$test", "**/internal/control/**"]
          deny:
            - { pkg: requorum/internal/lab, desc: it is a higher layer }
            - { pkg: requorum/internal/cli, desc: it is a higher layer }
        lab:
          files: ["!$test", "**/internal/lab/**"]
          deny:
            - { pkg: requorum/internal/cli, desc: it is a higher layer }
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
