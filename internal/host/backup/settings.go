package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"regexp"
	"strings"

	"tidewell/internal/app"
	"tidewell/internal/host/pgdump"
)

func (k *Keeper) databaseSettings(ctx context.Context, step string) (settings []pgdump.Setting, _ error) {
	list, err := k.askStep(ctx, "", step)
	if err == nil {
		err = json.Unmarshal([]byte(list), &settings)
	}
	if err != nil {
		return nil, fmt.Errorf("read the database's settings: %w", err)
	}
	return settings, nil
}

var crowded = regexp.MustCompile(`FATAL: .*(too many|connection slots)`)

// settingsToKeep returns none if the database does not start or lets nobody in, since a restore is the way out of that.
func (k *Keeper) settingsToKeep(ctx context.Context, notes io.Writer) (settings []pgdump.Setting, _ error) {
	if err := k.stack.Database.Ensure(ctx); k.stack.Database.IsAtFault(err) {
		fmt.Fprintf(notes, "The present database does not start, so only the backup's settings apply: %v\n", err)
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	err := k.withConnections(ctx, notes, func() (err error) {
		settings, err = k.databaseSettings(ctx, "settings_to_keep")
		return err
	})
	if err != nil && ctx.Err() == nil && strings.Contains(err.Error(), "psql: error: connection to server") && !crowded.MatchString(err.Error()) {
		fmt.Fprintf(notes, "The present database lets nobody in, so only the backup's settings apply: %v\n", err)
		return nil, nil
	}
	return settings, err
}

func (k *Keeper) roleSettings(ctx context.Context) (map[string]string, error) {
	settings, err := k.databaseSettings(ctx, "settings")
	values := map[string]string{}
	for _, setting := range settings {
		if setting.Scope == pgdump.OfRole {
			values[setting.Name] = setting.Value
		}
	}
	return values, cmp.Or(err, app.CheckRoleSettings(values))
}

func ofRole(values map[string]string) (settings []pgdump.Setting) {
	for name, value := range values {
		settings = append(settings, pgdump.Setting{Scope: pgdump.OfRole, Name: name, Value: value})
	}
	return settings
}
