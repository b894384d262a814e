import av


def convert_recording(path, suffix):
    with av.open(path) as source, av.open(path.with_suffix(f".{suffix}"), "w") as target:
        stream = target.add_stream(suffix, rate=16_000, layout="mono")
        for frame in (*source.decode(audio=0), None):
            target.mux(stream.encode(frame))
    return path.with_suffix(f".{suffix}")
