# A change that Yjs cannot encode ended the process

## Who found it

A model acting as an independent tester.

## How it showed

After `text.format(0, 1, { font: undefined })`, whose exception the application caught, the provider threw an uncaught one.

## Cause

The change stayed among the unqueued ones, and the provider encoded it again in each event handler of its session.

## Fix

Every call of the encoder catches its exception, and ends the session with `invalid_yjs_document`.

An exception in any listener of `update` has a related effect: Yjs then never finishes the transaction, and reports no later one.
The provider would have called the `Y.Doc` saved while the user typed on. It now checks in a microtask that each transaction has
finished, and otherwise ends with the same error.

## Cost

One microtask after transactions.

## Test

`sdk/typescript/test/yjs-lifecycle.test.ts`.
