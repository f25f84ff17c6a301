#!/bin/bash
# Plants each bug of this folder in a scratch copy of HEAD, and lists the simulated tests that catch it.
set -euo pipefail
folder=$(dirname "$(realpath "$0")")
copy=$(mktemp -d)
trap 'rm -rf "$copy"' EXIT
git clone --quiet "$folder/../../.." "$copy"
cd "$copy"
cmake --preset release >/dev/null
for patch in "$folder"/*.patch; do
  head -n 1 "$patch"
  git apply "$patch"
  cmake --build build -j "${JOBS:-$(nproc)}" --target schedule_test >/dev/null
  if build/src/compute/schedule/schedule_test --gtest_brief=1 --gtest_filter='Preemption.*:Draining.*:SlowNodes.*' >output; then
    echo "  MISSED"
  fi
  sed -n 's/^\[  FAILED  \] \([^ ]*\) (.*/  \1/p' output
  git checkout --quiet .
done
