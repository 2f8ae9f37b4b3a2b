#!/usr/bin/env bash
# Builds static binaries and Debian packages. Usage: packaging/build.sh [OUTPUT_DIRECTORY [OS/ARCH]...]
set -euo pipefail

repository=$(cd "$(dirname "$0")/.." && pwd)
mkdir -p "${1:-$repository/dist}/completions"
OUTPUT=$(cd "${1:-$repository/dist}" && pwd)
targets=("${@:2}")
((${#targets[@]} > 0)) || targets=(linux/amd64 linux/arm64 freebsd/amd64)
cd "$repository"
export OUTPUT CGO_ENABLED=0

tools=$(mktemp -d)
trap 'rm -r "$tools"' EXIT
GOBIN=$tools go install github.com/goreleaser/nfpm/v2/cmd/nfpm@v2.48.0
go build -buildvcs=auto -trimpath -o "$tools/kalcount" ./cmd/kalcount
for shell in bash zsh fish; do
	"$tools/kalcount" completion "$shell" >"$OUTPUT/completions/$shell"
done

# The binary links these modules, whose licenses require their text beside it.
{
	echo "Go $(go env GOROOT)"
	go list -deps -f '{{with .Module}}{{if not .Main}}{{.Path}} {{.Dir}}{{end}}{{end}}' ./cmd/kalcount | sort -u
} | while read -r module directory; do
	printf '== %s\n\n' "$module"
	cat "$directory"/LICENSE*
	echo
done >"$OUTPUT/THIRD-PARTY-LICENSES"

# Go derives the version from the latest tag. In Debian's order, "~" puts a pre-release before its release.
VERSION=$("$tools/kalcount" --version | sed 's/.* //; s/^v//; s/-/~/g; s/(devel)/0.0.0/')
export VERSION

for target in "${targets[@]}"; do
	os=${target%/*} arch=${target#*/}
	GOOS=$os GOARCH=$arch go build -buildvcs=auto -trimpath -ldflags='-s -w' -o "$OUTPUT/kalcount-$os-$arch" ./cmd/kalcount
	if [[ $os == linux ]]; then
		GOARCH=$arch "$tools/nfpm" package --config packaging/nfpm.yaml --packager deb --target "$OUTPUT"
	fi
done
cd "$OUTPUT"
sha256sum kalcount[-_]* >SHA256SUMS
