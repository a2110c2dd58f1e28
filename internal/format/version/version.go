// Package version identifies the running build, and the formats that its cluster may use.
package version

import "runtime/debug"

// Get returns the module version that the Go toolchain derived from the git tag or commit.
func Get() string {
	build, _ := debug.ReadBuildInfo()
	return build.Main.Version
}
