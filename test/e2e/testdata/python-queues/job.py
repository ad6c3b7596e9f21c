import time


def run(name, work, due):
    print("began", name, int((time.time() - due) * 1000))
    time.sleep(work)
    print("ended", name)
