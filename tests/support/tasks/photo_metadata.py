from PIL import PngImagePlugin


def save_png_with_text(image, path, key="XML:com.adobe.xmp", text="a" * (2 << 20)):
    info = PngImagePlugin.PngInfo()
    info.add_text(key, text, zip=True)
    image.save(path, "PNG", pnginfo=info)


def save_avif_with_brand(image, path, brand):
    image.save(path, "AVIF")
    path.write_bytes(path.read_bytes().replace(b"ftypavif", b"ftyp" + brand, 1))


VARIANTS = {
    "large-text": ("PNG", save_png_with_text),
    "large-profile": (
        "PNG",
        lambda image, path: image.save(path, "PNG", icc_profile=bytes(2 << 20)),
    ),
    "text-named-exif": ("PNG", lambda image, path: save_png_with_text(image, path, "exif", "a")),
    "invalid-exif": ("WEBP", lambda image, path: image.save(path, "WEBP", exif=b"no TIFF header")),
    "mif1": ("AVIF", lambda image, path: save_avif_with_brand(image, path, b"mif1")),
    "msf1": ("AVIF", lambda image, path: save_avif_with_brand(image, path, b"msf1")),
}
