import os


def damage_frozen_files(directory, keeps_stamp):
    for path in directory.glob("*.frozen"):
        status = path.stat()
        with path.open("r+b") as file:
            file.write(b"\x01" * status.st_size)
        os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns + (0 if keeps_stamp else 10**9)))
