// Package provision turns an inventory of machines into each node's certificate and configuration.
package provision

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"strings"

	"github.com/bivane/fabric/internal/format/table"
	"github.com/bivane/fabric/internal/node/config"
	"github.com/bivane/fabric/internal/security/pki"
)

// The columns that every inventory has. Any other is a key of the configuration, unless its title starts with commentMarker.
const (
	columnNode, columnSite, columnHost = "node", "site", "host"
	commentMarker                      = "#"
)

// seedCount is the number of failure domains whose first node is a seed.
const seedCount = 5

// Machine is one row of an inventory.
type Machine struct {
	Name, Site string
	// Hosts are those of the certificate. Other nodes and clients are given the first.
	Hosts []string

	line int
	// titles are those of the inventory's columns.
	titles []string
	// values is the configuration file, and settings its meaning.
	values   config.Values
	settings *config.Config
}

func (m *Machine) getFailureDomain() string { return cmp.Or(m.settings.FailureDomain, m.Site) }

// ParseInventory returns the machines of a CSV file, each with its validated configuration. A cell overrides shared, which overrides the defaults.
func ParseInventory(content []byte, shared config.Values) ([]*Machine, error) {
	rows, err := table.Parse(content)
	if err != nil {
		return nil, err
	}
	// Title rows may precede the header.
	rows = rows[max(0, slices.IndexFunc(rows, func(row table.Row) bool { return slices.Contains(listTitles(row), columnSite) })):]
	titles := listTitles(rows[0])
	if err := checkTitles(titles); err != nil {
		return nil, fmt.Errorf("line %d: %w", rows[0].Line, err)
	}
	var machines []*Machine
	for _, row := range rows[1:] {
		machine, rowErr := parseMachine(row, titles, shared)
		if rowErr == nil {
			rowErr = checkConflicts(machine, machines)
		}
		if rowErr != nil {
			err = errors.Join(err, fmt.Errorf("line %d: %w", row.Line, rowErr))
		} else {
			machines = append(machines, machine)
		}
	}
	if err != nil {
		return nil, err
	} else if len(machines) == 0 {
		return nil, errors.New("the file has a header but no node")
	}
	assignSeeds(machines)
	return machines, nil
}

func listTitles(header table.Row) (titles []string) {
	for _, cell := range header.Cells {
		titles = append(titles, strings.ReplaceAll(strings.Join(strings.Fields(strings.ToLower(cell)), "_"), "-", "_"))
	}
	return titles
}

// checkTitles refuses an unknown column, because it may be a mistyped failure_domain.
func checkTitles(titles []string) error {
	required := []string{columnNode, columnSite, columnHost}
	for _, title := range required {
		if !slices.Contains(titles, title) {
			return fmt.Errorf("the header has no column %q; an inventory is a CSV file with the columns node, site and host", title)
		}
	}
	for index, title := range titles {
		switch {
		case title == "" || strings.HasPrefix(title, commentMarker):
		case slices.Index(titles, title) != index:
			return fmt.Errorf("the header has the column %q twice", title)
		case !slices.Contains(required, title) && !config.IsKey(title):
			return fmt.Errorf("the column %q is no key of the configuration; correct it, or start its title with %s to ignore it", title, commentMarker)
		}
	}
	return nil
}

func parseMachine(row table.Row, titles []string, shared config.Values) (m *Machine, err error) {
	m = &Machine{line: row.Line, titles: titles, values: newDefaultValues()}
	maps.Copy(m.values, shared)
	for index, cell := range row.Cells {
		switch title := (table.Row{Cells: titles}).GetCell(index); {
		case cell == "" || strings.HasPrefix(title, commentMarker):
		case title == "":
			err = errors.Join(err, fmt.Errorf("the cell %q is in column %d, which has no title", cell, index+1))
		case title == columnNode:
			m.Name = cell
		case title == columnSite:
			m.Site = cell
		case title == columnHost:
			m.Hosts = config.SplitList(cell)
		default:
			err = errors.Join(err, m.values.SetText(title, cell))
		}
	}
	if err = cmp.Or(err, checkNames(m)); err != nil {
		return nil, err
	}
	if peerListen, _ := m.values["peer_listen"].(string); m.values["peer_advertise"] == nil {
		_, port, _ := net.SplitHostPort(peerListen)
		m.values["peer_advertise"] = net.JoinHostPort(m.Hosts[0], port)
	}
	m.settings, err = m.values.Validate()
	return m, err
}

func checkNames(m *Machine) error {
	switch {
	case m.Name == "" || m.Site == "" || len(m.Hosts) == 0:
		return fmt.Errorf("node is %q, site is %q and host is %q; none may be empty", m.Name, m.Site, strings.Join(m.Hosts, " "))
	case strings.HasPrefix(m.Name, "."):
		return fmt.Errorf("node name %q must not start with a dot, because it names a directory", m.Name)
	case strings.EqualFold(m.Name, columnNode) && strings.EqualFold(m.Site, columnSite):
		return errors.New("the header is repeated")
	default:
		return pki.CheckNames(m.Site, m.Name, m.Hosts)
	}
}

// checkConflicts returns what would make the cluster refuse m, or make two sites of one.
func checkConflicts(m *Machine, earlier []*Machine) error {
	for _, other := range earlier {
		switch {
		case strings.EqualFold(m.Name, other.Name):
			return fmt.Errorf("node %q is already on line %d", other.Name, other.line)
		case strings.EqualFold(m.settings.PeerAdvertise, other.settings.PeerAdvertise):
			return fmt.Errorf("node %q on line %d already has the address %s", other.Name, other.line, other.settings.PeerAdvertise)
		case m.Site != other.Site && strings.EqualFold(m.Site, other.Site):
			return fmt.Errorf("site %q is spelled %q on line %d", m.Site, other.Site, other.line)
		case m.getFailureDomain() != other.getFailureDomain() && strings.EqualFold(m.getFailureDomain(), other.getFailureDomain()):
			return fmt.Errorf("failure_domain %q is spelled %q on line %d", m.getFailureDomain(), other.getFailureDomain(), other.line)
		case m.Site != other.Site:
		case m.getFailureDomain() != other.getFailureDomain():
			return fmt.Errorf("failure_domain is %q, but site %q has %q on line %d", m.getFailureDomain(), m.Site, other.getFailureDomain(), other.line)
		case !slices.Equal(slices.Sorted(slices.Values(m.settings.Labels)), slices.Sorted(slices.Values(other.settings.Labels))):
			return fmt.Errorf("labels is %q, but site %q has %q on line %d", m.settings.Labels, m.Site, other.settings.Labels, other.line)
		}
	}
	return nil
}

// listFirstMachines returns the first machine of each failure domain.
func listFirstMachines(machines []*Machine) (selected []*Machine) {
	for _, m := range machines {
		if !slices.ContainsFunc(selected, func(other *Machine) bool { return other.getFailureDomain() == m.getFailureDomain() }) {
			selected = append(selected, m)
		}
	}
	return selected
}

// assignSeeds follows the order of the rows, so that a row at the end changes no other node's file.
func assignSeeds(machines []*Machine) {
	var seeds []string
	for _, m := range listFirstMachines(machines) {
		seeds = append(seeds, m.settings.PeerAdvertise)
	}
	for _, m := range machines {
		if m.values["seeds"] == nil {
			m.values.SetList("seeds", seeds[:min(len(seeds), seedCount)]...)
		}
	}
}

// CheckDomainCount returns an error if the machines alone cannot form a cluster.
func CheckDomainCount(machines []*Machine) error {
	if count, replicaCount := len(listFirstMachines(machines)), machines[0].settings.Replicas; count < replicaCount {
		return fmt.Errorf("the inventory has %d failure domains, and a cluster needs %d", count, replicaCount)
	}
	return nil
}
