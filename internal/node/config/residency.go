package config

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/storage/objectstore"
)

func checkLabels(labels []string) error {
	if len(labels) > host.MaxLabelCount {
		return fmt.Errorf("there are %d labels; the limit is %d", len(labels), host.MaxLabelCount)
	}
	for _, label := range labels {
		if failure := protocol.ValidateLabel(label); failure != nil {
			return errors.New(failure.Message)
		}
	}
	return nil
}

// openStore returns no store and no error for a URL that needs the environment variables of another machine.
func (c *Config) openStore(ctx context.Context, storeURL string) (host.ObjectStore, error) {
	store, err := objectstore.Open(ctx, storeURL)
	if c.isForOtherMachine && errors.As(err, new(objectstore.EnvironmentError)) {
		return nil, nil
	}
	return store, err
}

// OpenResidencyStores returns the stores of ResidencyArchiveURLs by label. It does not contact them.
func (c *Config) OpenResidencyStores(ctx context.Context) (map[string]host.ObjectStore, error) {
	stores := map[string]host.ObjectStore{}
	for _, value := range c.ResidencyArchiveURLs {
		label, storeURL, _ := strings.Cut(value, "=")
		if !slices.Contains(c.Labels, label) {
			return nil, fmt.Errorf("%.64q is not in labels; each value must be LABEL=URL, with a label of this node", label)
		} else if _, isDuplicate := stores[label]; isDuplicate {
			return nil, fmt.Errorf("the label %q has two URLs", label)
		} else if c.ArchiveURL != "" && strings.TrimSuffix(storeURL, "/") == strings.TrimSuffix(c.ArchiveURL, "/") {
			return nil, fmt.Errorf("the URL for %q is archive_url, whose archivers need not have that label", label)
		}
		store, err := c.openStore(ctx, storeURL)
		if err != nil {
			return nil, fmt.Errorf("the URL for %q: %w", label, err)
		}
		stores[label] = store
	}
	return stores, nil
}
