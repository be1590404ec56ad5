# This workflow has never run on a forge: see "Releasing" in CONTRIBUTING.md.
name: Test

on:
  push:
    branches: [main]
  pull_request:
  workflow_call:

permissions:
  contents: read

jobs:
  test:
    runs-on: ubuntu-24.04
    # Debian, and root, so that the script can install what it lacks. `--init` reaps the servers that tests kill, and
    # the scenarios need `--privileged` for their network namespaces.
    container:
      image: rust:1.95-bookworm
      options: --init --privileged --shm-size 1g
    timeout-minutes: 180
    steps:
      - uses: actions/checkout@v4
        with:
          fetch-depth: 0 # The scenarios of upgrades build earlier commits.
      - uses: actions/setup-node@v4
        with:
          node-version: 20
      - run: apt-get update --quiet=2 && apt-get install --quiet=2 python3-dev python3-venv
      - run: rustup component add clippy rustfmt && rustup target add wasm32-unknown-unknown
      - run: .ci/run
