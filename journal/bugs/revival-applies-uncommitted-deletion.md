# A revival applied a deletion that had never taken effect

## Who found it

An independent test.

## How it showed

A cut-off owner logged a `DELETE` and answered 503. The document served on at the other voters until they were lost. `revive` reported success, and erased the only copy.

## Cause

A revival took a deletion anywhere in the survivor's log for committed. A salvage did the same.

## Fix

Both ask `hasCommittedDeletion`. The survivor cannot tell a replaced deletion from one that committed without its knowledge, so this chooses the outcome that can be undone.
An acknowledged deletion is normally in the home shard too, which the inspection asks first. If that also lacks it, the document is back, as it is when the survivor has missed the entry.

## Test

`TestRevivalDropsAnUncommittedDeletion`.
