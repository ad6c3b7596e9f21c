import time


def run(name, work, due):
    print(f"began {name} {int((time.time() - due) * 1000)}")
    time.sleep(work)
    print(f"ended {name}")
