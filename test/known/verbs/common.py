"""What the scripts about everyday verbs share."""

from lib import app, unsure

WEB = "web: /usr/bin/python3 -m http.server $PORT\n"


def plain(more=""):
    return app(Procfile=WEB + more)


def must(result):
    return result.stdout if result.returncode == 0 else unsure(f"{result.args[1:]}: {result.stderr}")
