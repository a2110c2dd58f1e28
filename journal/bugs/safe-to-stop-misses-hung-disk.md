# `safe-to-stop` missed the hung disk of an idle node

## Who found it

An independent test.

## How it showed

The command approved a stop beside a node whose disk had hung while no edit arrived. Their documents were then unavailable.

## Cause

A node finds a hung disk only by an unfinished sync, and the probes of a status caused none.

## Fix

A node answers the probe of a fresh status only after a sync, and also probes itself. The probes of one status share a few syncs. A node of an earlier release still answers without one.

## Test

`TestStatusDetectsAHungDiskOfAnIdleCoVoter`.
