package cli

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/bivane/fabric/client"
)

func newDocCreateCommand(flags *docFlags) *cobra.Command {
	var prefix string
	generating := flags.newCommand("", "", nil, (*docCall).createWithPrefix)
	command := flags.newCommand("create {ID | --prefix PREFIX}", "Create a document if it does not exist, or one with a generated ID",
		func(command *cobra.Command, arguments []string) error {
			if !command.Flags().Changed("prefix") {
				return cobra.ExactArgs(1)(command, arguments)
			} else if len(arguments) > 0 {
				return fmt.Errorf("--prefix generates the ID, so the argument %q has no use", arguments[0])
			}
			return nil
		}, (*docCall).createDocument)
	runWithID := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if len(arguments) == 0 {
			return generating.RunE(command, []string{prefix})
		}
		return runWithID(command, arguments)
	}
	command.Flags().StringVar(&prefix, "prefix", "", "generate an ID that starts with this, which may be empty, and print it")
	command.Flags().String("copy-from", "", "give the new document the content of this one")
	command.Flags().Uint64("at-seq", 0, "with --copy-from: copy that document as it was at this seq")
	flags.addResidencyFlag(command)
	refuseEmptyFlags(command.Flags(), "copy-from")
	command.MarkFlagsMutuallyExclusive("prefix", "copy-from")
	command.MarkFlagsMutuallyExclusive("prefix", "at-seq")
	return command
}

func (c *docCall) createWithPrefix() error {
	ctx, cancel := c.newStepContext()
	defer cancel()
	documentID, err := c.client.CreateWithPrefix(ctx, c.documentID, client.WithResidency(c.residency))
	if err != nil {
		return err
	}
	return c.printResult(map[string]any{"id": documentID, "created": true}, "%s", documentID)
}

func (c *docCall) createDocument() error {
	if sourceID, _ := c.command.Flags().GetString("copy-from"); sourceID != "" {
		return c.copyDocument(sourceID)
	} else if c.getAtSeq() != nil {
		return errors.New("--at-seq needs --copy-from")
	}
	ctx, cancel := c.newStepContext()
	defer cancel()
	created, err := c.client.Create(ctx, c.documentID, client.WithResidency(c.residency))
	if err != nil {
		return err
	}
	outcome := "already exists"
	if created {
		outcome = "created"
	}
	return c.printResult(map[string]any{"id": c.documentID, "created": created}, "%q %s", c.documentID, outcome)
}

func (c *docCall) deleteDocument() error {
	ctx, cancel := c.newStepContext()
	defer cancel()
	if err := c.client.Delete(ctx, c.documentID); err != nil {
		return err
	}
	return c.printResult(map[string]any{"id": c.documentID, "deleted": true}, "%q deleted", c.documentID)
}

func (c *docCall) locateDocument() error {
	ctx, cancel := c.newStepContext()
	defer cancel()
	location, err := c.client.Locate(ctx, c.documentID)
	if err != nil {
		return err
	}
	return c.printLocation(location)
}

func newDocMoveCommand(flags *docFlags) *cobra.Command {
	var site string
	command := flags.newCommand("move ID SITE", "Move a document to a site", cobra.RangeArgs(1, 2), func(c *docCall) error {
		if (site == "") == (len(c.arguments) == 0) {
			return errors.New("exactly one of the argument SITE and --site is required")
		}
		if site == "" {
			site = c.arguments[0]
		}
		ctx, cancel := c.newStepContext()
		defer cancel()
		location, err := c.client.Move(ctx, c.documentID, site)
		if err != nil {
			return err
		}
		return c.printLocation(location)
	})
	command.Flags().StringVar(&site, "site", "", "the target site, instead of the argument SITE")
	refuseEmptyFlags(command.Flags(), "site")
	return command
}

func (c *docCall) printLocation(location *client.Location) error {
	var replicas []string
	for _, replica := range location.Replicas {
		replicas = append(replicas, fmt.Sprintf("%s (site %s, failure domain %s)", replica.Node, replica.Site, replica.FailureDomain))
	}
	var residency string
	if location.Residency != nil {
		residency = "\nresidency: " + *location.Residency
	}
	return c.printResult(location, "owner:     %s\nepoch:     %d\nreason:    %s\nsize:      %d bytes\npath:      %s\nreplicas:  %s%s",
		location.Owner, location.Epoch, location.Reason, location.SizeBytes,
		strings.Join(location.Path, " -> "), strings.Join(replicas, "\n           "), residency)
}
