# A broken archive looked healthy, or gave no cause

## Who found it

An independent test.

## How it showed

A bucket that refused an archiver from its start left no log line. One that could not be listed looked healthy until a restore. The archive of a label could end without an alert.

## Cause

The check of the marker only counted errors, and never listed. `bivane_archivers` covered only the common archive.

## Fix

The check logs the first error of a series, and requires the listing to show the marker, which costs one request a minute. `bivane_residency_archivers` counts the archivers of each label, and the alert covers it.

## Test

`TestUnlistableBucketIsDownAndLogged`, `TestEndOfTheArchiveOfALabelIsCounted` and `deploy/prometheus/alerts_test.yml`.
