name: CI

on:
  push:
    branches: [main]
    tags: ["v*"]
  pull_request:

permissions:
  contents: read

jobs:
  test:
    runs-on: ubuntu-latest
    # .ci/run installs Debian's packages, as root.
    container:
      image: golang:1.26
      options: --privileged # Some tests make network namespaces, and CI lets none skip.
    timeout-minutes: 300 # The jobs hold about seven core-hours, and a runner has two or four cores.
    steps:
      - uses: actions/checkout@v4
      # Go asks git about the checkout, which belongs to another user.
      - run: git config --global --add safe.directory "$GITHUB_WORKSPACE"
      - uses: actions/setup-java@v4
        with:
          distribution: temurin
          java-version: "21"
      - uses: mamba-org/setup-micromamba@v2 # .ci/run installs Kubernetes and Helm with it.
      - run: JAVA_21_HOME="$JAVA_HOME" .ci/run

  release:
    if: startsWith(github.ref, 'refs/tags/v')
    needs: test
    runs-on: ubuntu-latest
    permissions:
      contents: write
    steps:
      - uses: actions/checkout@v4
        with:
          fetch-depth: 0
      - uses: actions/setup-go@v5
        with:
          go-version: "1.26"
      - run: tools/release.sh
      - run: gh release create "$GITHUB_REF_NAME" --draft --notes "See CHANGELOG.md. Built with $(go env GOVERSION)." dist/*.tar.gz dist/checksums.txt
        env:
          GH_TOKEN: ${{ github.token }}
