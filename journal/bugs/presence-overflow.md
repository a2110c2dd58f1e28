# Presence above 16 MiB was dropped without a refusal

## Who found it

A model that checked the editors' features recorded it as a limit.

## How it showed

Six sites each admitted almost 4 MiB of one document's presence at the same moment. A third of the states was never shown, and
their sessions got no `presence_refused`.

## Cause

Only a gateway refused a state. A feed above it dropped what exceeded its own limit, and told nobody.

## Fix

That feed now sends the refusal down the tree, where each feed removes the state and the gateway tells the session. A feed no
longer drops what the feed above has accepted.

## Cost

One message down the tree for each refused state.

## Test

`TestPresenceThatSitesAdmitAtOnceIsVisibleOrRefused` in `internal/node/fabric`.
