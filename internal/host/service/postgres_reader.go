package service

import (
	"fmt"
	"net"

	"github.com/jackc/pgx/v5/pgproto3"
)

// readerSettings overrule the role's own. Without row security a query fails where it would have left rows out.
const readerSettings = "-c default_transaction_read_only=on -c search_path=pg_catalog,pg_temp -c row_security=off " +
	"-c statement_timeout=20s -c lock_timeout=1s -c client_encoding=UTF8 -c client_min_messages=error"

// PostgresReader is a session that only reads, unless it is told otherwise. It has the app's role, since any query may run the tenant's code.
type PostgresReader struct{ conn net.Conn }

// ReadPostgres logs in.
func ReadPostgres(conn net.Conn) (PostgresReader, error) {
	refusal, err := exchange(conn, &pgproto3.StartupMessage{
		ProtocolVersion: pgproto3.ProtocolVersion30,
		Parameters:      map[string]string{"user": PostgresUser, "database": PostgresDatabase, "options": readerSettings},
	})
	if refusal != nil {
		err = fmt.Errorf("PostgreSQL says: %.200s", refusal.Message)
	}
	return PostgresReader{conn}, err
}

// Rows returns up to so many, each of that width, with "" for NULL. Any other answer is an error, and spoils the session.
func (r PostgresReader) Rows(query string, width, most int) (rows [][]string, _ error) {
	const mostRowBytes = 4 << 10
	client := pgproto3.NewFrontend(r.conn, r.conn)
	client.SetMaxBodyLen(mostRowBytes)
	client.Send(&pgproto3.Query{String: query})
	if err := client.Flush(); err != nil {
		return nil, err
	}
	for {
		answer, err := client.Receive()
		switch answer := answer.(type) {
		case nil:
			return nil, err
		case *pgproto3.ErrorResponse:
			return nil, fmt.Errorf("PostgreSQL says: %.200s", answer.Message)
		case *pgproto3.ReadyForQuery:
			return rows, nil
		case *pgproto3.DataRow:
			if len(rows) == most || len(answer.Values) != width {
				return nil, fmt.Errorf("the node reads only %d rows of %d values", most, width)
			}
			row := make([]string, width)
			for i, value := range answer.Values {
				row[i] = string(value)
			}
			rows = append(rows, row)
		}
	}
}

// Leave returns once the session's process has gone, so that no save meets it.
func (r PostgresReader) Leave() {
	_, err := r.conn.Write([]byte(postgresFarewell))
	for rest := make([]byte, 4<<10); err == nil; {
		_, err = r.conn.Read(rest)
	}
}
