# A large Yjs document could not be read at its editor's node

## Who found it

An independent test.

## How it showed

With the default `memory_mb`, a read of 112 MiB or more failed for as long as a y-websocket editor had the document open at that node.

## Cause

The check for deleted content reserved and allocated an encoding of the document, although a reader of a document without such content gets the stored edits.

## Fix

The check no longer joins the encoding. Its memory is reserved only when a reader needs it.

## Cost

A merge that compacts itself while it loads briefly holds an encoding beyond its reservation. By reading, a document of that size that does have deleted content still needs the encoding.

## Test

`TestCheckForDeletedContentNeedsNoMemoryForAnEncoding` in `internal/gateway/yjs/compaction`.

## Still open

The read is no longer refused, but it is slow. Its script gives each attempt 15 s, and 60 s in all. It passed twice after about 20 s, passed once after 62 s, and failed twice with four timeouts,
the last three on a machine with other load. Where the time goes has not been measured.
