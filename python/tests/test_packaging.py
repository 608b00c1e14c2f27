import subprocess
import sys
import zipfile

from local_services import REPOSITORY_DIRECTORY


def test_wheel_has_every_source_file(tmp_path):
    package_directory = REPOSITORY_DIRECTORY / "python"
    options = ["--quiet", "--no-deps", "--no-build-isolation", "--wheel-dir", tmp_path]
    subprocess.run([sys.executable, "-m", "pip", "wheel", *options, package_directory], check=True)
    [wheel_path] = tmp_path.glob("epochstream-*-py3-none-any.whl")
    source_directory = package_directory / "src"
    expected_names = {
        path.relative_to(source_directory).as_posix() for path in source_directory.rglob("*.py")
    }
    with zipfile.ZipFile(wheel_path) as wheel:
        assert expected_names | {"epochstream/py.typed"} <= set(wheel.namelist())


def test_client_works_without_temporal_extra():
    source = "import sys; sys.modules['temporalio'] = None; import epochstream.temporal"
    result = subprocess.run(
        [sys.executable, "-c", source], capture_output=True, text=True, check=False
    )
    assert "install epochstream with the extra [temporal]" in result.stderr
