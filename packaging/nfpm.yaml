# build.sh sets the variables.
name: kalcount
arch: ${GOARCH}
version: ${VERSION}
version_schema: none
section: net
maintainer: The kalcount authors <kalcount@kalvane.invalid>
description: |
  private daily statistics for an anonymity network
  Runs the relay, keeper and tally nodes of a measurement network with masked
  counters and differential privacy, and verifies its results.
license: Apache-2.0
depends:
  - ca-certificates
  - passwd
umask: 0o022
scripts:
  postinstall: packaging/debian/postinstall.sh
  preremove: packaging/debian/preremove.sh
  postremove: packaging/debian/postremove.sh
contents:
  - {src: "${OUTPUT}/kalcount-linux-${GOARCH}", dst: /usr/bin/kalcount, expand: true}
  - {src: packaging/systemd, dst: /lib/systemd/system, type: tree}
  - {src: packaging/prometheus/alerts.yml, dst: /usr/share/kalcount/alerts.yml}
  - {src: docs/*.md, dst: /usr/share/doc/kalcount/}
  - {src: CHANGELOG.md, dst: /usr/share/doc/kalcount/CHANGELOG.md}
  - {src: LICENSE, dst: /usr/share/doc/kalcount/copyright}
  - {src: "${OUTPUT}/THIRD-PARTY-LICENSES", dst: /usr/share/doc/kalcount/THIRD-PARTY-LICENSES, expand: true}
  - {src: "${OUTPUT}/completions/bash", dst: /usr/share/bash-completion/completions/kalcount, expand: true}
  - {src: "${OUTPUT}/completions/zsh", dst: /usr/share/zsh/vendor-completions/_kalcount, expand: true}
  - {src: "${OUTPUT}/completions/fish", dst: /usr/share/fish/vendor_completions.d/kalcount.fish, expand: true}
