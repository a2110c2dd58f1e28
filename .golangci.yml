version: "2"
run:
  allow-parallel-runners: true
formatters:
  enable: [gofmt, goimports]
linters:
  default: standard
  enable: [depguard, errorlint, revive, unconvert]
  exclusions:
    presets: [std-error-handling]
  settings:
    depguard:
      rules:
        state-machines:
          files:
            - "**/internal/{consensus,directory,document,placement,upgrade}/**"
            - "**/internal/archive/*.go"
            - "**/internal/{host,operations,operations/maintenance,node/fabric}/*.go"
            - "**/internal/format/{disk,location}/*.go"
            - "**/internal/network/{clusterstate,coordinate,link,membership,overlay,reachability,revocation,signing}/*.go"
            - "**/internal/serving/{cache,routing,service,session,standby}/*.go"
            - "!**/internal/document/test/**"
            - "!$test"
          deny:
            - { pkg: net, desc: protocol packages do no I/O }
            - { pkg: os, desc: protocol packages do no I/O }
            - { pkg: sync, desc: protocol packages are single-threaded }
            - { pkg: crypto/rand, desc: randomness is injected }
            - { pkg: github.com/bivane/fabric/internal/storage, desc: use host.Store }
            - { pkg: github.com/bivane/fabric/internal/network/transport, desc: use host.Network }
            - { pkg: github.com/bivane/fabric/internal/gateway, desc: the gateway is above the protocol packages }
            - { pkg: github.com/bivane/fabric/internal/node, desc: the node is above the protocol packages }
            - { pkg: github.com/bivane/fabric/internal/harness, desc: the fabric learns distances by measuring }
        product:
          files: ["**/internal/**", "!**/internal/{cli,harness}/**", "!**/overlaytest/**", "!$test"]
          deny:
            - { pkg: github.com/bivane/fabric/internal/harness, desc: a harness supplies a node.Platform instead }
        raft:
          files: ["**/internal/consensus/raft/*.go", "!$test"]
          list-mode: strict
          allow:
            - fmt
            - slices
            - go.etcd.io/raft/v3/raftpb
            - go.etcd.io/raft/v3/tracker
            - github.com/bivane/fabric/internal/format
        client:
          files: ["**/client/*.go", "**/client/protocol/*.go", "**/client/internal/**", "!$test"]
          deny:
            - { pkg: github.com/bivane/fabric/internal, desc: the client library imports no server package }
        audit:
          files: ["**/test/audit/**"]
          deny:
            - { pkg: github.com/bivane/fabric/internal, desc: the audit shares no code with the product }
        checker:
          files: ["**/internal/harness/checker/*.go", "!$test"]
          deny:
            - { pkg: github.com/bivane/fabric/internal, desc: the checker imports no server package }
