package directory

import "context"

// Walk visits, in order, every entry whose key has the prefix, until visit fails.
func (d *Directory) Walk(ctx context.Context, prefix string, visit func(Entry) error) error {
	const pageSize = 500
	for after := ""; ; {
		page, err := d.List(ctx, prefix, after, pageSize)
		if err != nil {
			return err
		}
		for _, entry := range page {
			if err := visit(entry); err != nil {
				return err
			}
			after = entry.Key
		}
		if len(page) < pageSize {
			return nil
		}
	}
}
