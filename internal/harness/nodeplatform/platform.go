// Package nodeplatform builds the platform of a node from the configuration keys that only harnesses set.
package nodeplatform

import (
	"context"
	"fmt"
	"path/filepath"
	"runtime"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/baseline"
	"github.com/bivane/fabric/internal/harness/emulation"
	"github.com/bivane/fabric/internal/node"
	"github.com/bivane/fabric/internal/node/admin"
	"github.com/bivane/fabric/internal/node/config"
	"github.com/bivane/fabric/internal/security/pki"
)

// Load is a node.PlatformLoader. Without emulation_file and a baseline placement, it returns the system's platform.
func Load(settings *config.Config, self *wire.Node) (node.Platform, error) {
	platform := node.NewSystemPlatform()
	platform.PlacementPolicy = baseline.FindPolicy(settings.Placement, settings.CentralSite)
	if settings.EmulationFile == "" {
		return platform, nil
	}
	platform.NetworkWarning = ""
	emulator, err := emulation.Load(settings.EmulationFile, self.Name)
	if err != nil {
		return platform, fmt.Errorf("emulation_file: %w", err)
	}
	ownership, err := openOwnershipLog(emulator.EventDirectory, self)
	if err != nil {
		return platform, err
	}
	if platform.Authority, err = pki.LoadAuthority(filepath.Dir(settings.CAFile)); err != nil {
		return platform, fmt.Errorf("an emulated node signs the commands of its operator: %w", err)
	}
	// Many emulated nodes share a machine.
	runtime.GOMAXPROCS(emulator.Processors)
	platform.FS = emulator.NewFS(platform.FS, settings.DataDirectory)
	platform.Dial, platform.WrapListener = emulator.Dial, emulator.WrapListener
	// The emulated network knows its nodes by their advertised addresses.
	platform.LookupHost = func(_ context.Context, name string) ([]string, error) { return []string{name}, nil }
	platform.GetWallTime = func() time.Time { return time.Now().Add(emulator.ClockOffset()) }
	platform.Observer.OnOwnership, platform.OnTurnEnd = ownership.recordEvent, ownership.flushEvents
	platform.AdminActions = map[string]func() error{admin.PathReloadFaults: emulator.ReloadFaults}
	return platform, nil
}
