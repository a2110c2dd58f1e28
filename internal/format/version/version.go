// Package version identifies the running build.
package version

import "runtime/debug"

// Get returns the module version that the Go toolchain derived from the git tag or commit.
func Get() string {
	build, _ := debug.ReadBuildInfo()
	return build.Main.Version
}
