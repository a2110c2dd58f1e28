#!/usr/bin/env bash
# Checks each model exhaustively with spin. Then removes each of its rules, by the WITHOUT_* macro
# that the model names, and expects a counterexample. Arguments are passed to spin.
set -euo pipefail
model_directory=$(cd "$(dirname "$0")" && pwd)
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory"
cp "$model_directory"/*.pml .

# Usage: check_model EXPECTED_ERROR_COUNT MODEL [SPIN_ARGUMENT...]
check_model() {
  spin "${@:3}" -o7 -a "$2" # With -o7, a line break does not end a statement.
  cc -O1 -w -DSAFETY -DNOREDUCE -DMEMLIM=32768 -o pan pan.c
  ./pan -n -m100000 >output
  if ! grep -q "errors: $1\$" output || grep -qE 'too small|out of memory|MEMLIM|invalid array index' output; then
    cat output
    echo "FAIL ${*:2}: expected $1 errors from a complete search" >&2
    exit 1
  fi
  echo "ok ${*:2}: $(awk '/states, stored/ { print $1 }' output) states$(sed -nE 's/^pan:1: (assertion violated|invalid end state).*/, \1/p' output)"
}

for model in *.pml; do
  check_model 0 "$model" "$@"
  for rule in $(grep -oE 'WITHOUT_[A-Z_]+' "$model" | sort -u); do
    check_model 1 "$model" "$@" "-D$rule"
  done
done
