export PYTHONPATH=/app/usr/lib/python3/dist-packages TRYTOND_DATABASE__URI=postgresql://app@127.0.0.1:5432/ TRYTOND_DATABASE__PATH=/data TRYTOND_DATABASE_NAMES=app
exec "$@"
