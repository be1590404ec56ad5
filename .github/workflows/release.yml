# This workflow has never run on a forge: see "Releasing" in CONTRIBUTING.md.
name: Release

on:
  push:
    tags: ["v*"]

permissions:
  contents: read

jobs:
  test:
    uses: ./.github/workflows/test.yml

  package:
    runs-on: ubuntu-24.04
    container: rust:1.95-bookworm
    steps:
      - uses: actions/checkout@v4
      - run: apt-get update --quiet=2 && apt-get install --quiet=2 python3-venv
      - run: .ci/package "${GITHUB_REF_NAME#v}"
      - uses: actions/upload-artifact@v4
        with:
          name: packages
          path: target/packages

  # Each destination has a job of its own, so that one that has failed can be run again alone.
  github:
    needs: [test, package]
    runs-on: ubuntu-24.04
    permissions:
      contents: write
    steps:
      - uses: actions/download-artifact@v4
        with:
          name: packages
      - run: gh release create "$GITHUB_REF_NAME" --repo "$GITHUB_REPOSITORY" --notes "CHANGELOG.md says what is new." ./*.tar.gz SHA256SUMS wheels/*
        env:
          GH_TOKEN: ${{ github.token }}

  wheels:
    needs: [test, package]
    runs-on: ubuntu-24.04
    environment: release
    permissions:
      id-token: write
    steps:
      - uses: actions/download-artifact@v4
        with:
          name: packages
      - uses: pypa/gh-action-pypi-publish@release/v1
        with:
          packages-dir: wheels

  crates:
    needs: [test, package]
    runs-on: ubuntu-24.04
    container: rust:1.95-bookworm
    environment: release
    steps:
      - uses: actions/checkout@v4
      # The job `package` has built each of them from its archive.
      - run: cargo publish --workspace --locked --no-verify
        env:
          CARGO_REGISTRY_TOKEN: ${{ secrets.CARGO_REGISTRY_TOKEN }}
