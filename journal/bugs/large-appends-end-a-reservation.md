# Large appends ended a conditional writer's reservation

## Who found it

An independent test.

## How it showed

Three appends of 3 MiB arrived during a reservation, and its holder lost the third attempt, which it is promised to win.

## Cause

Above 8 MiB of held appends, the owner ended the reservation to free them.

## Fix

It keeps the reservation, and answers further appends with `overloaded`.

## Test

`TestLargeAppendsDoNotEndAReservation`.
