version: v2
plugins:
  - local: bin/tools/protoc-gen-go
    out: .
    opt: module=github.com/bivane/fabric
  - local: bin/tools/protoc-gen-go-vtproto
    out: .
    opt:
      - module=github.com/bivane/fabric
      - features=marshal+unmarshal+size+clone+pool
      - pool=github.com/bivane/fabric/internal/format/wire.DocumentCommand
      - pool=github.com/bivane/fabric/internal/format/wire.Edit
