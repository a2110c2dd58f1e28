# Erasing a small document without a compaction

## Problem

A deletion must remove the document's bytes from the store's files within seconds. The store flushed its memtable and compacted the range.
A flushed table spans all keys, so that rewrote all of level 0 and the level below it: 30 to 50 MB for each deletion of 100 bytes, in a store of 600 MB.

## Options

| option | outcome |
|---|---|
| Batch deletions under a write budget | Not built. It breaks the promise, and 40 random ranges still cover most tables. |
| Tables of 1 MB, and narrow tables for deletions | Not built. It helps only a quiet node, because a busy one always has wide tables in level 0. |
| A key for each replica, and erase the key | Not built. Each edit pays for encryption, blocks no longer compress, and released stores still need another way. |
| Excise the blocks, copy their neighbours, and punch holes | Not built. A block of a small table spans much of the key space, and all of that span would be copied. |
| Overwrite the blocks in place | Chosen. It is the only one whose cost follows the document's size. |

The log needed the same care. Flushing for each erasure makes a table a second, and 16 tables start a compaction however small they are.
A small memtable is therefore written as a new segment instead.

40 deletions at intervals of 0.4 s now write 21 MB in all (one run).

## What it costs

Pebble assumes that tables never change, so the store has to handle each consequence.

| hazard | rule |
|---|---|
| The index holds each block's length, and a block allows no trailing bytes | One erased key stays with a value of zeros, and Snappy's literal headers take up the last bytes. A block that does not fit is compacted. |
| A torn block also holds other documents | The new blocks are synced to a file first. A test cuts the power at every operation. |
| A reader sees half of the write | It reads again after a wrong checksum, if a block was overwritten meanwhile. |
| A compaction copies the old block, from the file or from the cache | The eraser empties the cache, waits for running compactions, and checks their tables too. |
| The range is written again | The fabric never does that. The store notices it, and compacts instead. |

Emptying the block cache for each pass is crude, but Pebble offers no eviction of one file. Keys are not erased as completely as by a compaction:
the index keeps a separator for each block, and the block keeps its shortest erased key. Either can hold a client ID, so a durable record has the range compacted within
12 hours. All ranges of a period share one deadline, which bounds that work by two passes over the store a day.
